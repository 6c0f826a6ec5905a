/** Runs tasks: reads, scans, and sends contributions. */
package io.kelvin.executor.task;
