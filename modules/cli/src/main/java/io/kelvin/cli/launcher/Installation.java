package io.kelvin.cli.launcher;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import org.jspecify.annotations.Nullable;

/** The JDK, jars and caches of this Kelvin, as the start script passes them. */
public final class Installation {
  private static final String NODE_MAIN_CLASS = "io.kelvin.server.NodeMain";

  /** The JVM passes this to a shell, with its process id for %p. */
  private static final String OUT_OF_MEMORY_COMMAND =
      "\"$KELVIN_JAVA\" -Xmx32m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow io.kelvin.server.OutOfMemoryReporter %p";

  private static final String HOME_PROPERTY = "kelvin.home";

  private Installation() {}

  public static String getJavaCommand() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }

  /**
   * By default glibc keeps up to 8 arenas per core, each with its own free memory, and keeps freed
   * payload buffers in a fragmented heap.
   */
  public static Map<String, String> getNodeEnvironment() {
    return Map.of(
        "CLASSPATH",
        getNodeClassPath(),
        "KELVIN_JAVA",
        getJavaCommand(),
        "MALLOC_ARENA_MAX",
        "1",
        "MALLOC_MMAP_THRESHOLD_",
        "131072");
  }

  /** Returns the server's jars alone, or this JVM's class path if no start script was used. */
  private static String getNodeClassPath() {
    String home = System.getProperty(HOME_PROPERTY);
    return home == null
        ? System.getProperty("java.class.path")
        : Path.of(home, "lib", "io.kelvin.kelvin-server.jar").toString();
  }

  /** Returns a file of the directory conf, or null if no start script was used. */
  static @Nullable Path getConfFile(String name) {
    String home = System.getProperty(HOME_PROPERTY);
    return home == null ? null : Path.of(home, "conf", name);
  }

  /** Returns where the AOT cache of a role belongs, or null if no start script was used. */
  public static @Nullable Path getNodeCache(Role role) {
    String directory = System.getProperty("kelvin.cache");
    return directory == null ? null : Path.of(directory, role.getName() + ".aot");
  }

  /**
   * Returns the command line of a node, which needs {@link #getNodeEnvironment}.
   * KELVIN_NODE_JAVA_OPTIONS adds JVM options, which override the sizing.
   */
  public static List<String> createNodeCommand(
      JvmSizing sizing, List<String> jvmOptions, Path configFile, List<String> overrides) {
    List<String> command = new ArrayList<>(List.of(getJavaCommand()));
    // Shows in the process list which installation is in use, so that a build does not delete it.
    command.add("-D" + HOME_PROPERTY + "=" + System.getProperty(HOME_PROPERTY, ""));
    command.addAll(sizing.getOptions());
    if (sizing.role() == Role.COMPUTE) {
      command.add("-XX:OnOutOfMemoryError=" + OUT_OF_MEMORY_COMMAND);
    }
    command.addAll(jvmOptions);
    String userOptions = System.getenv().getOrDefault("KELVIN_NODE_JAVA_OPTIONS", "");
    new Scanner(userOptions).tokens().forEach(command::add);
    command.addAll(List.of(NODE_MAIN_CLASS, configFile.toString()));
    command.addAll(overrides);
    return command;
  }

  /** Returns the overrides if these are the arguments of a node that runs on {@code configFile}. */
  static List<String> findOverrides(List<String> arguments, Path configFile) {
    int index =
        Collections.indexOfSubList(arguments, List.of(NODE_MAIN_CLASS, configFile.toString()));
    return index < 0 ? List.of() : arguments.subList(index + 2, arguments.size());
  }
}
