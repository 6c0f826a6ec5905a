/** Runs a query and writes its result in the requested format. */
package io.kelvin.cli.query;
