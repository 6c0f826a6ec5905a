/** Parsing of arguments, and output for people and for programs. */
package io.kelvin.cli.console;
