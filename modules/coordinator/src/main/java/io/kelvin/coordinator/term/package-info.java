/** What the services of one leadership term share. */
package io.kelvin.coordinator.term;
