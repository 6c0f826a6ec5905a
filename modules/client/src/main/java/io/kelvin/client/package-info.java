/** Java client of the HTTP API. */
package io.kelvin.client;
