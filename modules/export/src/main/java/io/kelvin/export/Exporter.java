package io.kelvin.export;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.ExportTrailer;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Converts a Zarr result to the format that the output's extension names, in bounded memory. */
public final class Exporter {
  /** Every format records this near the start of the file, as the name of its producer. */
  static final String PRODUCER = ExportTrailer.PRODUCER;

  private Exporter() {}

  /**
   * Writes {@code output}, which appears complete or not at all and replaces any file there.
   *
   * @param arrayName the array to write; null means all of them, or for a PNG the first
   */
  public static void export(Path zarr, Path output, @Nullable String arrayName) {
    ExportFormat format = ExportFormat.requireFormat(output);
    ResultView result = ResultView.open(zarr, arrayName);
    if (Files.isDirectory(output)) {
      throw new KelvinException(ErrorCode.INVALID_INPUT, "output " + output + " is a directory");
    }
    Path temporary =
        output.toAbsolutePath().resolveSibling(".kelvin-" + UUID.randomUUID() + ".tmp");
    temporary.toFile().deleteOnExit();
    try {
      try (FileChannel channel =
          FileChannel.open(
              temporary,
              StandardOpenOption.CREATE_NEW,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE)) {
        format.writeResult(result, new FileOutput(channel));
        ExportChecksum.appendTrailer(channel, format);
        channel.force(true);
        Files.move(temporary, output, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(temporary);
      }
    } catch (IOException failure) {
      throw describeFailure(output, failure);
    }
  }

  /** Returns whether the extension of {@code output} names a format that can be written. */
  public static boolean isSupported(Path output) {
    return ExportFormat.findFormat(output).isPresent();
  }

  /** Throws INVALID_INPUT for an unknown format or array, so that a query need not run first. */
  public static void checkRequest(
      Path output, @Nullable String arrayName, List<String> arrayNames) {
    ExportFormat format = ExportFormat.requireFormat(output);
    checkArrayName(arrayName, arrayNames);
    for (String name : arrayName == null ? arrayNames : List.of(arrayName)) {
      if (format == ExportFormat.NETCDF && name.startsWith("-")) {
        throw new KelvinException(
            ErrorCode.INVALID_INPUT,
            "a NetCDF name cannot start with \"-\"; rename the aggregate of array "
                + Json.describe(name));
      }
    }
  }

  static void checkArrayName(@Nullable String arrayName, List<String> arrayNames) {
    if (arrayName != null && !arrayNames.contains(arrayName)) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "the result has no array %s; its arrays are %s"
              .formatted(Json.describe(arrayName), String.join(", ", arrayNames)));
    }
  }

  /** Returns whether {@code file} is readable, and unchanged since {@link #export} wrote it. */
  public static boolean isExport(Path file) {
    if (!Files.isRegularFile(file)) {
      return false;
    }
    try (FileChannel channel = FileChannel.open(file)) {
      // The target of a symbolic link can have any extension.
      for (ExportFormat format : ExportFormat.values()) {
        if (ExportChecksum.hasValidTrailer(channel, format)) {
          return true;
        }
      }
      return false;
    } catch (IOException unreadable) {
      return false;
    }
  }

  private static KelvinException describeFailure(Path output, IOException failure) {
    Path directory = output.toAbsolutePath().getParent();
    boolean isWritable =
        directory != null && Files.isDirectory(directory) && Files.isWritable(directory);
    if (!isWritable) {
      return new KelvinException(
          ErrorCode.INVALID_INPUT,
          "cannot write " + output + ": " + directory + " is not a writable directory",
          failure);
    }
    boolean isDiskFull =
        String.valueOf(failure.getMessage()).matches("(?s).*(No space left|quota exceeded).*");
    return new KelvinException(
        isDiskFull ? ErrorCode.DISK_FULL : ErrorCode.INTERNAL,
        "cannot write " + output + ": " + failure.getMessage(),
        failure);
  }
}
