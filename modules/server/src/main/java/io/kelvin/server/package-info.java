/** Entry point of a node process. */
package io.kelvin.server;
