/** The leader state machine: the services of a term, and the methods that nodes call on it. */
package io.kelvin.coordinator.leader;
