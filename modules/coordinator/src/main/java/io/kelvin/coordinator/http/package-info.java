/** The coordinator's HTTP API. */
package io.kelvin.coordinator.http;
