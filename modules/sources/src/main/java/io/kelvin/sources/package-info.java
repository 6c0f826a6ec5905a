/** Lists, downloads and unpacks the files to ingest. It does not interpret their content. */
package io.kelvin.sources;
