/** Finds coordinates, time and variables among a file's arrays, by CF and product conventions. */
package io.kelvin.ingest.cf;
