/** The coordinator node: admission, repair, collection and the HTTP API. */
package io.kelvin.coordinator;
