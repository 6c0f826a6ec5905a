/** Wire messages between nodes. */
package io.kelvin.protocol;
