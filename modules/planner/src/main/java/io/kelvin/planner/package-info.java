/** Tasks, slices and the cost model; pure functions. */
package io.kelvin.planner;
