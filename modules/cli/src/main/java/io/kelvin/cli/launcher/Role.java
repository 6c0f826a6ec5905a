package io.kelvin.cli.launcher;

import io.kelvin.cli.console.Arguments;
import java.util.Locale;

/** The role of a node. */
public enum Role {
  COORDINATOR,
  STORAGE,
  COMPUTE;

  public static Role parse(String name) {
    for (Role role : values()) {
      if (role.getName().equals(name)) {
        return role;
      }
    }
    throw Arguments.createError("role '" + name + "' is not coordinator, storage or compute");
  }

  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
