package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.ByteSize;
import io.kelvin.cli.console.Flag;
import io.kelvin.cli.ingest.FileOpener;
import io.kelvin.cli.ingest.GroupedNames;
import io.kelvin.cli.ingest.IngestPipeline;
import io.kelvin.cli.ingest.NameTimePattern;
import io.kelvin.cli.ingest.SceneJoiner;
import io.kelvin.cli.ingest.Shard;
import io.kelvin.cli.ingest.SourceLoader;
import io.kelvin.cli.ingest.SourceOptions;
import io.kelvin.cli.ingest.StagingRoot;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The flags that state where an ingest's files are, and which of them it reads. */
final class SourceFlags {
  private static final long DEFAULT_MAX_SOURCE_BYTES = 16_384 * ByteSize.MIB;
  private static final long MIN_MEMORY_BYTES = 128 * ByteSize.MIB;

  private static final Flag MANIFEST =
      new Flag("manifest", "FILE", "A list with one path or URL per line, or - for input; repeats");
  private static final Flag STAC =
      new Flag("stac", "URL", "A STAC item, search, collection or catalog; repeats");
  private static final Flag ASSET =
      new Flag("asset", "KEY", "The asset of each STAC item (its only data asset)");
  private static final Flag SKIP_UNCHANGED =
      new Flag("skip-unchanged", "Do not read a file whose size, time and options are its tile's");
  private static final Flag SHARD =
      new Flag("shard", "I/N", "Take the tiles whose id hashes to part I of N, from 0");
  static final Flag TIME_FROM_NAME =
      new Flag("time-from-name", "PATTERN", "Take the time from each name, as in _%Y%m%d_");
  static final Flag SCENES =
      new Flag(
          "scenes", "BAND,...", "Join these bands of each Landsat or HLS scene, as in red,nir");
  private static final Flag MEMORY =
      new Flag("memory", "SIZE", "The limit on the heap (4GiB, or more for one larger file)");
  private static final Flag STAGING_DIRECTORY =
      new Flag("staging-directory", "DIR", "Holds downloaded and unpacked files (TMPDIR)");
  private static final Flag MAX_SOURCE_SIZE =
      new Flag("max-source-size", "SIZE", "What one source may take there (16GiB)");

  static final List<Flag> ALL =
      List.of(
          MANIFEST,
          STAC,
          ASSET,
          SKIP_UNCHANGED,
          SHARD,
          TIME_FROM_NAME,
          SCENES,
          MEMORY,
          STAGING_DIRECTORY,
          MAX_SOURCE_SIZE);

  private SourceFlags() {}

  static boolean hasLists(Arguments arguments) {
    return arguments.has(MANIFEST) || arguments.has(STAC);
  }

  static void loadLists(Arguments arguments, SourceLoader loader) {
    arguments.getAll(MANIFEST).forEach(loader::loadManifest);
    arguments.getAll(STAC).forEach(url -> loader.loadStac(url, arguments.getOptional(ASSET)));
  }

  static Path getStagingParent(Arguments arguments) {
    String fallback =
        Objects.requireNonNullElse(System.getenv("TMPDIR"), System.getProperty("java.io.tmpdir"));
    return Path.of(arguments.getString(STAGING_DIRECTORY, fallback));
  }

  /** The start script passes the same value to the JVM, and can convert only these forms. */
  static long getMemoryBytes(Arguments arguments) {
    if (arguments.has(MEMORY) && !arguments.getString(MEMORY).matches("[0-9]+[MG](iB)?")) {
      throw Arguments.createError(MEMORY + " must be a whole number of MiB or GiB, such as 2GiB");
    }
    return arguments.getBytes(MEMORY, IngestPipeline.DEFAULT_MEMORY_BYTES, MIN_MEMORY_BYTES);
  }

  static SourceOptions createOptions(
      Arguments arguments,
      FileOpener opener,
      GroupedNames names,
      Map<String, String> units,
      StagingRoot staging) {
    if (arguments.has(TIME_FROM_NAME) && arguments.has(FileFlags.TIME)) {
      throw Arguments.createError("give either " + TIME_FROM_NAME + " or " + FileFlags.TIME);
    }
    if (arguments.has(ASSET) && !arguments.has(STAC)) {
      throw Arguments.createError(ASSET + " needs " + STAC);
    }
    String pattern = arguments.getOptional(TIME_FROM_NAME);
    return new SourceOptions(
        opener,
        names,
        units,
        pattern == null ? null : new NameTimePattern(pattern),
        new SceneJoiner(arguments.getList(SCENES)),
        arguments.has(SHARD) ? Shard.parse(arguments.getString(SHARD)) : Shard.ALL,
        arguments.has(SKIP_UNCHANGED),
        staging,
        arguments.getBytes(MAX_SOURCE_SIZE, DEFAULT_MAX_SOURCE_BYTES, ByteSize.MIB));
  }
}
