/** Tile codec. */
package io.kelvin.format;
