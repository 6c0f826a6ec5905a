/** The lifecycle of queries and their results. */
package io.kelvin.coordinator.query;
