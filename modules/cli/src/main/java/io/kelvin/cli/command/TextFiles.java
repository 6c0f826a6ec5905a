package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.ByteSize;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Reads the JSON files that a command line names. */
final class TextFiles {
  private static final int MAX_FILE_BYTES = 16 << 20;

  private TextFiles() {}

  /** Returns the text of {@code path}, or of standard input for "-". */
  static String readText(String path) {
    try (InputStream input = path.equals("-") ? System.in : new FileInputStream(path)) {
      // FileInputStream.readNBytes asks for the file position, which a pipe does not have.
      byte[] bytes = new BufferedInputStream(input).readNBytes(MAX_FILE_BYTES + 1);
      if (bytes.length > MAX_FILE_BYTES) {
        throw new KelvinException(
            ErrorCode.TOO_LARGE, path + " is larger than " + ByteSize.format(MAX_FILE_BYTES));
      }
      return Json.decodeText(bytes);
    } catch (IOException failure) {
      throw Arguments.createError("cannot read " + failure.getMessage());
    }
  }
}
