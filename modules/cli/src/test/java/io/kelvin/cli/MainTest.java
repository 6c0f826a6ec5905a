package io.kelvin.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.cli.command.CommandType;
import io.kelvin.cli.console.Flag;
import io.kelvin.core.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MainTest {
  @TempDir private Path directory;

  @Test
  void everyCommandHasHelpAndIsDocumented() throws IOException {
    String manual = Files.readString(Path.of("../../docs/command-line.md"));
    for (CommandType type : CommandType.values()) {
      String help =
          Json.getString(Invocation.runCommand(type.getName() + " --help").getResult(), "help");
      assertTrue(help.startsWith("Usage: kelvin " + type.getName()), help);
      assertTrue(manual.contains("kelvin " + type.getName()), type.getName());
      for (Flag flag : type.createCommand().getFlags()) {
        assertTrue(manual.contains(flag.toString()), flag::toString);
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "qeury | unknown command 'qeury'",
        "cluster | cluster start, cluster status",
        "cluster start --strage 2 | --strage",
        "cluster start --storage two | --storage 'two'",
        "cluster start --compute 0 | --compute '0'",
        "cluster start --compute 2 --compute 3 | given 2 times",
        "cluster start --compute-memory 256 | at least 8.0 MiB",
        "cluster start --set replica_cont=3 | replica_cont",
        "cluster start-node | usage: kelvin cluster start-node",
        "cluster status | holds no cluster",
        "cluster stop | holds no cluster",
        "query absent.json --output a.zarr | absent.json",
        "query --dataset d --output a.zarr | give a query file",
        "query --dataset d --size 2x2 --aggregate count --output a.csv | a.csv",
        "generate d --tiles 10 --tile-range 5:11 | --tile-range '11'",
        "dataset list --endpoint http://127.0.0.1:1 | exclude each other",
      })
  void invalidInputIsNamed(String words, String expectedText) {
    Invocation.runCommand(words, "--cluster", directory).assertFailure(2, expectedText);
    assertFalse(Files.exists(directory.resolve("cluster.json")));
  }

  @Test
  void failedWriteToStandardOutputIsAFailure() throws IOException {
    OutputStream closedOutput = OutputStream.nullOutputStream();
    closedOutput.close();
    var errorOutput = new ByteArrayOutputStream();
    int status =
        Main.runCommandLine(
            List.of("--version"),
            new PrintStream(closedOutput, false, StandardCharsets.UTF_8),
            new PrintStream(errorOutput, true, StandardCharsets.UTF_8));
    assertEquals(1, status);
    assertTrue(errorOutput.toString(StandardCharsets.UTF_8).contains("standard output failed"));
  }

  @Test
  void clusterBeyondMemoryIsRefused() {
    Invocation.runCommand("cluster start --compute 100 --compute-memory 1TiB --cluster", directory)
        .assertFailure(3, "100 compute x 1.0 TiB");
  }
}
