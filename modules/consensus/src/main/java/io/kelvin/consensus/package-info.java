/** A replicated log on Apache Ratis. */
package io.kelvin.consensus;
