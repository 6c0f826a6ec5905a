/** Command line and local cluster launcher. */
package io.kelvin.cli;
