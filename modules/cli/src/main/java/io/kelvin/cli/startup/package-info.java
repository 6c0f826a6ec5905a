/** Creates the AOT cache that shortens the start of the command line. */
package io.kelvin.cli.startup;
