package io.kelvin.cli.ingest;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;

/** Makes the Vector API available to the tile encoder. */
public final class VectorModule {
  private static final String NAME = "jdk.incubator.vector";

  private VectorModule() {}

  /**
   * Loads the module unless the JVM was started with it. The start script avoids {@code
   * --add-modules}, since that prints a warning which no option turns off.
   */
  public static void loadModule() {
    if (ModuleLayer.boot().findModule(NAME).isPresent()) {
      return;
    }
    try {
      Class.forName("jdk.internal.module.Modules")
          .getMethod("loadModule", String.class)
          .invoke(null, NAME);
    } catch (ReflectiveOperationException failure) {
      throw new KelvinException(
          ErrorCode.INTERNAL,
          "cannot load " + NAME + "; add --add-modules=" + NAME + " to KELVIN_JAVA_OPTIONS",
          failure);
    }
  }
}
