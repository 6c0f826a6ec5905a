/** Synthetic tiles. */
package io.kelvin.synthetic;
