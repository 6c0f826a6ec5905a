/** What the readers of all containers share: file access, arrays, attributes and decompression. */
package io.kelvin.ingest.source;
