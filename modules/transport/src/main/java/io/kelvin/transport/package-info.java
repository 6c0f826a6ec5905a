/** Remote calls and HTTP serving, on Netty behind an interface. */
package io.kelvin.transport;
