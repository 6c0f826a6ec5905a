package io.kelvin.storage;

import io.kelvin.cluster.DataDirectory;
import io.kelvin.protocol.proto.BlobKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The directory of the tile files that failed verification, and of the partial files of salvages.
 * Any can have the last intact copy of a block.
 */
record Quarantine(Path directory) {
  private static final Pattern FILE_NAME = Pattern.compile("[0-9a-f]{16}-(0|partial)");

  Path getPath(long id) {
    return directory.resolve(HexFormat.of().toHexDigits(id) + "-0");
  }

  Path getPartialPath(long id) {
    return directory.resolve(HexFormat.of().toHexDigits(id) + "-partial");
  }

  /** Returns the file that reads use. A partial file has every intact block of the other. */
  Path getServedPath(long id) {
    return Files.exists(getPartialPath(id)) ? getPartialPath(id) : getPath(id);
  }

  void addTile(Shard shard, BlobKey key) throws IOException {
    Files.createDirectories(directory);
    shard.moveOut(key, getPath(key.id()));
  }

  /** Renames {@code source} to the tile's partial file, durably. */
  void addPartialTile(long id, Path source) throws IOException {
    Files.createDirectories(directory);
    Files.move(source, getPartialPath(id), StandardCopyOption.ATOMIC_MOVE);
    DataDirectory.sync(directory);
    DataDirectory.sync(directory.resolveSibling(""));
  }

  /** Returns whether a file existed. */
  boolean deleteTile(long id) throws IOException {
    boolean hadPartialFile = Files.deleteIfExists(getPartialPath(id));
    return Files.deleteIfExists(getPath(id)) || hadPartialFile;
  }

  List<BlobKey> listTiles() throws IOException {
    return Shard.listNames(directory).stream()
        .filter(FILE_NAME.asMatchPredicate())
        .map(name -> HexFormat.fromHexDigitsToLong(name, 0, 2 * Long.BYTES))
        .distinct()
        .map(id -> new BlobKey(BlobKind.BLOB_KIND_TILE, id, 0))
        .toList();
  }
}
