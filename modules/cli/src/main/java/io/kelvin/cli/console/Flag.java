package io.kelvin.cli.console;

import org.apache.commons.cli.Option;

/**
 * A command-line option.
 *
 * @param name the name without the leading dashes
 * @param valueName the placeholder of its value in the help, or empty if it takes none
 */
public record Flag(String name, String valueName, String description) {
  public Flag(String name, String description) {
    this(name, "", description);
  }

  Option toOption() {
    return new Option(null, name, !valueName.isEmpty(), description);
  }

  @Override
  public String toString() {
    return "--" + name;
  }
}
