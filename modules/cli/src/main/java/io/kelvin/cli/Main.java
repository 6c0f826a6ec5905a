package io.kelvin.cli;

import io.kelvin.cli.command.Command;
import io.kelvin.cli.command.CommandType;
import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.Flag;
import io.kelvin.cli.console.Terminal;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.InvalidPathException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The entry point of the command line. */
public final class Main {
  private static final Flag JSON = new Flag("json", "Write only JSON to standard output");
  private static final Flag HELP = new Flag("help", "Show this text");

  private Main() {}

  public static void main(String[] arguments) {
    System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "off");
    System.setProperty("java.awt.headless", "true");
    int status = runCommandLine(List.of(arguments), System.out, System.err);
    if (arguments.length > 0 && arguments[0].equals("query")) {
      // System.exit opens every jar to find a logger. A query has removed its shutdown hook.
      System.out.flush();
      Runtime.getRuntime().halt(status);
    }
    System.exit(status);
  }

  /** Runs one command, and returns its exit status. */
  public static int runCommandLine(
      List<String> arguments, PrintStream output, PrintStream errorOutput) {
    List<String> words = new ArrayList<>(arguments);
    boolean isJson = removeFlag(words, JSON.toString());
    var terminal = new Terminal(output, errorOutput, isJson, Boolean.getBoolean("kelvin.terminal"));
    int status = runAndReportErrors(words, terminal, errorOutput);
    // A PrintStream discards its exceptions.
    if (output.checkError()) {
      terminal.printNote(
          "error: writing to standard output failed, so the output is incomplete; the command"
              + (status == 0 ? " itself succeeded" : " also failed, with status " + status));
      return ErrorCode.INTERNAL.getExitStatus();
    }
    return status;
  }

  private static int runAndReportErrors(
      List<String> words, Terminal terminal, PrintStream errorOutput) {
    try {
      return dispatchCommand(words, terminal);
    } catch (IOException | RuntimeException failure) {
      KelvinException error = toKelvinException(failure);
      terminal.printError(error, null);
      if (System.getenv("KELVIN_DEBUG") != null) {
        failure.printStackTrace(errorOutput);
      }
      return error.getCode().getExitStatus();
    } finally {
      terminal.hideProgress();
    }
  }

  private static int dispatchCommand(List<String> words, Terminal terminal) throws IOException {
    if (words.equals(List.of("--version"))) {
      String version = String.valueOf(Main.class.getPackage().getImplementationVersion());
      terminal.printResult(Map.of("version", version), () -> "kelvin " + version);
      return 0;
    }
    boolean isHelp = removeFlag(words, HELP.toString()) || removeFlag(words, "-h");
    if (!words.isEmpty() && words.getFirst().equals("help")) {
      words.removeFirst();
      isHelp = true;
    }
    CommandType type = CommandType.findByPrefix(words);
    if (type == null) {
      if (!isHelp && !words.isEmpty()) {
        throw Arguments.createError(Help.describeUnknownCommand(words));
      }
      printHelp(terminal, Help.formatOverview());
      return 0;
    }
    Command command = type.createCommand();
    List<Flag> flags = new ArrayList<>(command.getFlags());
    flags.addAll(List.of(JSON, HELP));
    if (isHelp) {
      printHelp(terminal, Help.formatCommand(type, flags));
      return 0;
    }
    Arguments arguments = Arguments.parse(flags, words.subList(type.getWordCount(), words.size()));
    type.checkOperands(arguments.getOperands());
    return command.run(arguments, terminal);
  }

  private static void printHelp(Terminal terminal, String text) {
    terminal.printResult(Map.of("help", text), () -> text);
  }

  /** Removes each occurrence of a flag before any "--", and returns whether there was one. */
  private static boolean removeFlag(List<String> words, String flag) {
    int end = words.indexOf("--");
    return words.subList(0, end < 0 ? words.size() : end).removeAll(List.of(flag));
  }

  private static KelvinException toKelvinException(Exception failure) {
    if (failure instanceof InvalidPathException) {
      return Arguments.createError("invalid path: " + failure.getMessage());
    }
    Throwable cause = failure instanceof UncheckedIOException ? failure.getCause() : failure;
    if (cause instanceof IOException) {
      boolean isDiskFull =
          String.valueOf(cause.getMessage())
              .matches("(?s).*(No space left on device|quota exceeded).*");
      return new KelvinException(
          isDiskFull ? ErrorCode.DISK_FULL : ErrorCode.INTERNAL,
          "I/O error on this machine: " + cause);
    }
    return KelvinException.from(failure);
  }
}
