package io.kelvin.cli.ingest;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.ShutdownHook;
import io.kelvin.cli.console.Terminal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;

/**
 * A command's private directory for staged sources. It is created at its first use, and deleted
 * when the command ends or is interrupted. Thread-safe.
 */
public final class StagingRoot implements AutoCloseable {
  private final Path parent;
  private final ShutdownHook hook;
  private @Nullable Path directory;

  public StagingRoot(Path parent, Terminal terminal) {
    this.parent = parent;
    hook = new ShutdownHook(this::deleteDirectory, terminal);
  }

  synchronized Path getDirectory() {
    if (directory == null) {
      try {
        directory = Files.createTempDirectory(parent, "kelvin-ingest-");
      } catch (IOException failure) {
        throw Arguments.createError(
            "cannot create a directory in %s (%s); choose another --staging-directory"
                .formatted(parent, failure));
      }
    }
    return directory;
  }

  private synchronized void deleteDirectory() {
    if (directory != null) {
      FileUtils.deleteQuietly(directory.toFile());
    }
  }

  @Override
  public void close() {
    deleteDirectory();
    hook.close();
  }
}
