package io.kelvin.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.cli.launcher.Installation;
import io.kelvin.cli.launcher.JvmSizing;
import io.kelvin.cli.launcher.Role;
import io.kelvin.scan.PolarFootprintLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** K700: the optimizing compiler of JDK 25 can lose an object that one of two branches selects. */
class MiscompilationTest {
  private static final String OPTION = "-XX:-ReduceAllocationMerges";
  private static final Path CLI_SOURCES = Path.of("../cli/src/main");

  /** Without the option, about every second JVM throws. */
  @RepeatedTest(12)
  void polarFootprintsSurviveTheirCompilation() throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(Installation.getJavaCommand()));
    command.addAll(new JvmSizing(Role.COMPUTE, 64 << 20, 1).getOptions());
    command.add("-XX:+UnlockDiagnosticVMOptions");
    command.add(
        "-XX:CompilerDirectivesFile=" + CLI_SOURCES.resolve("conf/compiler-directives.json"));
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), PolarFootprintLoop.class.getName()));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertEquals(0, process.waitFor(), output);
  }

  @ParameterizedTest
  @EnumSource
  void everyRoleHasTheOption(Role role) {
    assertTrue(new JvmSizing(role, 1L << 30, 4).getOptions().contains(OPTION));
  }

  @Test
  void everyCommandHasTheOption() throws IOException {
    assertTrue(
        Files.readAllLines(CLI_SOURCES.resolve("sh/kelvin")).stream()
            .anyMatch(line -> line.startsWith("shared_options=") && line.contains(OPTION)));
  }
}
