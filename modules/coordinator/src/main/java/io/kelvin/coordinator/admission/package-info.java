/** Memory reservations and the queue of queries that wait for one. */
package io.kelvin.coordinator.admission;
