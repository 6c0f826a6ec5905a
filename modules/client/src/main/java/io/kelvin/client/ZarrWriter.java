package io.kelvin.client;

import io.kelvin.result.GroupMetadata;
import io.kelvin.result.ResultSchema;
import io.kelvin.result.SlicePackReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Assembles one Zarr directory from slice packs. Thread-safe. */
public abstract sealed class ZarrWriter permits ChunkFileWriter, ShardWriter {
  /** Small enough to stay in the core's cache between the socket and the file. */
  static final int BATCH_BYTES = 256 << 10;

  private static final ThreadLocal<byte[]> BUFFERS = new ThreadLocal<>();

  final OutputFiles files;
  private volatile Map<String, byte[]> metadataObjects = Map.of();

  ZarrWriter(OutputFiles files) {
    this.files = files;
  }

  static ZarrWriter create(Path root, ZarrLayout layout) {
    return switch (layout) {
      case TEMPORARY -> new ChunkFileWriter(root, _ -> {});
      case CHUNKS -> new ChunkFileWriter(root, FileTrees::syncPath);
      case SHARDS -> new ShardWriter(root, FileTrees::syncPath);
    };
  }

  /** Writes the objects of the metadata pack. */
  void writeMetadata(Map<String, byte[]> objects) {
    objects.forEach(files::writeFile);
    metadataObjects = objects;
  }

  /**
   * Writes the chunks of a pack, each once it is verified. A pack may be written again.
   *
   * @throws IOException if reading {@code pack} fails
   * @throws UncheckedIOException if writing a file fails
   */
  abstract List<StoredChunk> writePack(InputStream pack) throws IOException;

  /** Adds an intact chunk that an earlier process has written to this directory. */
  abstract void adoptChunk(StoredChunk chunk);

  /**
   * Adds the chunks of zeros and declares the layout in {@code group}. Returns the files of the
   * output, which may be in a new sibling directory.
   */
  abstract OutputFiles completeArrays(GroupMetadata group) throws IOException;

  /** Converts the result for Zarr readers after its last pack, and returns its synced directory. */
  public final Path finishOutput() throws IOException {
    GroupMetadata group = parseMetadata();
    OutputFiles output = completeArrays(group);
    group.encodeChangedObjects().forEach(output::writeFile);
    output.sealDirectory();
    return output.getRoot();
  }

  final Map<String, byte[]> getMetadataObjects() {
    return metadataObjects;
  }

  final GroupMetadata parseMetadata() {
    return new GroupMetadata(metadataObjects.getOrDefault(ResultSchema.METADATA_KEY, new byte[0]));
  }

  /** Reads the next {@code count} values of {@code reader} into the buffer of this thread. */
  static byte[] readValues(SlicePackReader reader, int count, int byteCount) throws IOException {
    byte[] buffer = BUFFERS.get();
    if (buffer == null || buffer.length < byteCount) {
      buffer = new byte[Math.max(byteCount, byteCount + byteCount / 2)];
      BUFFERS.set(buffer);
    }
    reader.readValues(count, buffer);
    return buffer;
  }
}
