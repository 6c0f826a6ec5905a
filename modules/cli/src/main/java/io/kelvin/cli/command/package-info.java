/** The commands: each declares its flags, and calls the client or the launcher. */
package io.kelvin.cli.command;
