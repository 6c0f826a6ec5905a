package io.kelvin.client;

import io.kelvin.result.SlicePackIndex;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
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
 * per chunk: key (modified UTF-8), i32 length, i32 CRC32C
 * i32 CRC32C of the record
 * </pre>
 */
final class SliceJournal {
  /** Part of the directory's name, so that a journal of another format is discarded. */
  static final int FORMAT_VERSION = 1;

  private record Chunk(String key, int length, int checksum) {}

  private final Path journalFile;
  private final Path zarrDirectory;
  private final Map<Long, List<Chunk>> recoveredSlices = new HashMap<>();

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

  /** Returns whether an earlier process has written the slice, and its files are intact. */
  boolean verifySlice(long sliceIndex) {
    List<Chunk> chunks = recoveredSlices.get(sliceIndex);
    return chunks != null && chunks.stream().allMatch(this::verifyChunk);
  }

  /** Records a slice once all {@code entries} of its pack have been written. */
  synchronized void appendSlice(long sliceIndex, List<SlicePackIndex.Entry> entries) {
    var checksum = new CRC32C();
    try (var output =
        new DataOutputStream(
            new CheckedOutputStream(
                new BufferedOutputStream(new FileOutputStream(journalFile.toFile(), true)),
                checksum))) {
      output.writeLong(sliceIndex);
      output.writeInt(entries.size());
      for (SlicePackIndex.Entry entry : entries) {
        output.writeUTF(entry.key());
        output.writeInt(entry.length());
        output.writeInt(entry.checksum());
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
      List<Chunk> chunks = new ArrayList<>();
      for (int remaining = input.readInt(); remaining > 0; remaining--) {
        chunks.add(new Chunk(input.readUTF(), input.readInt(), input.readInt()));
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
    recoveredSlices.values().forEach(chunks -> chunks.forEach(chunk -> keys.add(chunk.key())));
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

  private boolean verifyChunk(Chunk chunk) {
    var checksum = new CRC32C();
    try (var input =
        new CheckedInputStream(
            Files.newInputStream(zarrDirectory.resolve(chunk.key())), checksum)) {
      return input.transferTo(OutputStream.nullOutputStream()) == chunk.length()
          && (int) checksum.getValue() == chunk.checksum();
    } catch (IOException _) {
      return false;
    }
  }
}
