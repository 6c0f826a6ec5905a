/** Tasks, holders, merging and result writing. */
package io.kelvin.executor;
