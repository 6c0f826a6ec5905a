package io.kelvin.client;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.io.UTFDataFormatException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/**
 * The slices that have been extracted into a Zarr directory, from which a later process resumes.
 * Thread-safe.
 *
 * <p>Nothing is synced: a slice counts only if its record and its files have their checksums. The
 * journal is a sequence of big-endian records:
 *
 * <pre>
 * i64 slice index, i32 chunk count
 * per chunk: key and file key (modified UTF-8), u8 is in a shard, i64 offset, i32 length,
 *   i32 CRC32C
 * i32 CRC32C of the record
 * </pre>
 */
final class SliceJournal {
  /** Part of the directory's name, so that a journal of another format is discarded. */
  static final int FORMAT_VERSION = 2;

  private final Path journalFile;
  private final Path zarrDirectory;
  private final Map<Long, List<StoredChunk>> recoveredSlices = new HashMap<>();

  /**
   * Reads the journal of {@code zarrDirectory}, which must exist. Deletes every other entry of its
   * parent, and every file that no record lists.
   */
  SliceJournal(Path zarrDirectory) {
    this.zarrDirectory = zarrDirectory;
    journalFile = zarrDirectory.resolveSibling(zarrDirectory.getFileName() + ".journal");
    try {
      readRecords();
      deleteUnlistedFiles();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns the chunks of a slice if an earlier process has written it, and they are intact. */
  Optional<List<StoredChunk>> findIntactSlice(long sliceIndex) {
    return Optional.ofNullable(recoveredSlices.get(sliceIndex))
        .filter(chunks -> chunks.stream().allMatch(this::verifyChunk));
  }

  /** Records a slice once all {@code chunks} of its pack have been written. */
  synchronized void appendSlice(long sliceIndex, List<StoredChunk> chunks) {
    var checksum = new CRC32C();
    try (var output =
        new DataOutputStream(
            new CheckedOutputStream(
                new BufferedOutputStream(new FileOutputStream(journalFile.toFile(), true)),
                checksum))) {
      output.writeLong(sliceIndex);
      output.writeInt(chunks.size());
      for (StoredChunk chunk : chunks) {
        output.writeUTF(chunk.key());
        output.writeUTF(chunk.fileKey());
        output.writeBoolean(chunk.isInShard());
        output.writeLong(chunk.offset());
        output.writeInt((int) chunk.digest().length());
        output.writeInt(chunk.digest().checksum());
      }
      output.writeInt((int) checksum.getValue());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Reads the intact records, and truncates the journal after them. */
  private void readRecords() throws IOException {
    try (FileChannel file =
        FileChannel.open(
            journalFile,
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE)) {
      InputStream input = new BufferedInputStream(Channels.newInputStream(file));
      long intactLength = 0;
      while (readRecord(input)) {
        intactLength = file.size() - input.available();
      }
      file.truncate(intactLength);
    }
  }

  /** Returns false at the end of {@code records}, and at a damaged record. */
  private boolean readRecord(InputStream records) throws IOException {
    var checksum = new CRC32C();
    var input = new DataInputStream(new CheckedInputStream(records, checksum));
    try {
      long sliceIndex = input.readLong();
      List<StoredChunk> chunks = new ArrayList<>();
      for (int remaining = input.readInt(); remaining > 0; remaining--) {
        chunks.add(
            new StoredChunk(
                input.readUTF(),
                input.readUTF(),
                input.readBoolean(),
                input.readLong(),
                new FileDigest(input.readInt(), input.readInt())));
      }
      if ((int) checksum.getValue() != input.readInt()) {
        return false;
      }
      recoveredSlices.put(sliceIndex, chunks);
      return true;
    } catch (EOFException | UTFDataFormatException _) {
      return false;
    }
  }

  /** An interrupted conversion leaves truncated chunks of zeros, which no slice overwrites. */
  private void deleteUnlistedFiles() throws IOException {
    Set<String> keys = new HashSet<>();
    recoveredSlices.values().forEach(chunks -> chunks.forEach(chunk -> keys.add(chunk.fileKey())));
    for (Path path : FileTrees.listTree(zarrDirectory.resolveSibling("")).reversed()) {
      boolean isKept =
          path.startsWith(zarrDirectory)
              ? Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)
                  || keys.contains(zarrDirectory.relativize(path).toString())
              : journalFile.startsWith(path);
      if (!isKept) {
        Files.delete(path);
      }
    }
  }

  private boolean verifyChunk(StoredChunk chunk) {
    try (var file = new RandomAccessFile(zarrDirectory.resolve(chunk.fileKey()).toFile(), "r")) {
      byte[] bytes = new byte[(int) chunk.digest().length()];
      file.seek(chunk.offset());
      file.readFully(bytes);
      return FileDigest.of(bytes).checksum() == chunk.digest().checksum()
          && (chunk.isInShard() || file.length() == bytes.length);
    } catch (IOException _) {
      return false;
    }
  }
}
