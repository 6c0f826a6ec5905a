/** The order in which queries get task slots, buffers and workers. */
package io.kelvin.executor.schedule;
