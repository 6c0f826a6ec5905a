/** Query model, grid, expressions and errors; no I/O. */
package io.kelvin.core;
