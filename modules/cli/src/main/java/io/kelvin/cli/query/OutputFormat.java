package io.kelvin.cli.query;

import io.kelvin.cli.console.Arguments;
import io.kelvin.client.StagedOutput;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * An output path, whose extension selects the format.
 *
 * @param arrayName the array of a picture or GeoTIFF
 */
public record OutputFormat(Path path, @Nullable String arrayName) {
  public OutputFormat {
    String name = String.valueOf(path.getFileName());
    if (name.contains(".") && !name.endsWith(".zarr")) {
      throw Arguments.createError("output " + path + " must end in .zarr");
    }
  }

  public boolean isPreviousResult(Path existing) {
    return StagedOutput.isZarrResult(existing);
  }

  /** Returns the result in this format, which is written to {@code directory} if it differs. */
  public Path convertResult(Path zarrDirectory, Path directory) {
    return zarrDirectory;
  }
}
