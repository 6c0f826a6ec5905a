package io.kelvin.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Json;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** The outcome of one command, run in this JVM with --json. */
record Invocation(int exitStatus, List<Map<String, Object>> lines, String errorOutput) {
  /** Splits {@code words} at spaces, and appends {@code values} unsplit. */
  static Invocation runCommand(String words, Object... values) {
    List<String> arguments = new ArrayList<>(List.of(words.split(" ")));
    Arrays.stream(values).map(String::valueOf).forEach(arguments::add);
    arguments.add("--json");
    var output = new ByteArrayOutputStream();
    var errorOutput = new ByteArrayOutputStream();
    int exitStatus =
        Main.runCommandLine(
            arguments,
            new PrintStream(output, true, StandardCharsets.UTF_8),
            new PrintStream(errorOutput, true, StandardCharsets.UTF_8));
    return new Invocation(
        exitStatus,
        output.toString(StandardCharsets.UTF_8).lines().map(Json::parseObject).toList(),
        errorOutput.toString(StandardCharsets.UTF_8));
  }

  Map<String, Object> getResult() {
    assertEquals(0, exitStatus, this::toString);
    return lines.getLast();
  }

  void assertFailure(int expectedStatus, String expectedText) {
    assertEquals(expectedStatus, exitStatus, lines::toString);
    String message = Json.getString(Json.getObject(lines.getLast(), "error"), "message");
    assertTrue(message.contains(expectedText), message);
  }
}
