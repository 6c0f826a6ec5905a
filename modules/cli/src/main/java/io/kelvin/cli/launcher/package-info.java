/** Starts, finds and stops the processes of a cluster on this machine. */
package io.kelvin.cli.launcher;
