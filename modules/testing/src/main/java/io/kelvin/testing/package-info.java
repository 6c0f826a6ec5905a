/** Simulation, fault injection and architecture tests. */
package io.kelvin.testing;
