/** Reads or generates, encodes and uploads many tiles in parallel. */
package io.kelvin.cli.ingest;
