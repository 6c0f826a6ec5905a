/** Layouts, which state how a file is read: their JSON form, their sources and their refusals. */
package io.kelvin.ingest.layout;
