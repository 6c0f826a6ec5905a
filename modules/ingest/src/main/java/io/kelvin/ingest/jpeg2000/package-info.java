/** A decoder of JPEG 2000 Part 1 (ITU-T T.800) with the reversible wavelet. */
package io.kelvin.ingest.jpeg2000;
