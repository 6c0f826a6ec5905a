package io.kelvin.consensus;

import io.kelvin.consensus.proto.LogId;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.ChecksummedLine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The history that a member's log belongs to. Raft compares logs by position alone, so members of
 * different histories must exchange no message. This class is thread-safe.
 *
 * <p>Two logs match if they have the same generation id. Until both know theirs, they must have the
 * same origin: an empty directory, one backup, or an earlier release. An empty log matches every
 * other, and takes the identity of its first leader. The file {@code log-identity} has one line:
 * {@code kelvin-log 4 ORIGIN GENERATION_ID CRC32C}. Versions 1 to 3 have the same fields. They are
 * rewritten at start-up, so that a build that would replay the log by earlier rules refuses it.
 */
public final class LogIdentity {
  private static final String FILE_NAME = "log-identity";
  private static final String PREFIX = "kelvin-log 4 ";
  private static final Pattern LINE = Pattern.compile("kelvin-log [1-4] (\\S+) ([0-9a-f]{16})");
  private static final String SEGMENT_PREFIX = "log_";
  private static final String NEW_ORIGIN = "new";
  private static final String EARLIER_RELEASE_ORIGIN = "earlier-release";
  private static final String BACKUP_ORIGIN_PREFIX = "backup-";
  private static final String UNFINISHED_RESTORE_ORIGIN = "unfinished-restore";

  private final Path file;
  private volatile LogId id = LogId.getDefaultInstance();

  /** The log is a restored snapshot that no leader has extended. */
  private volatile boolean isUnusedRestore;

  /** Reads the identity of {@code raftDirectory}, before its log is opened. */
  public LogIdentity(Path raftDirectory) {
    file = raftDirectory.resolve(FILE_NAME);
    if (hasUnfinishedRestore(file)) {
      throw new KelvinException(
          ErrorCode.CORRUPT_DATA,
          "the restore into %s was interrupted; empty the data directory, and repeat 'kelvin cluster restore'"
              .formatted(raftDirectory));
    }
    try {
      if (hasLog(raftDirectory)) {
        id = readId().orElse(LogId.newBuilder().setOrigin(EARLIER_RELEASE_ORIGIN).build());
        isUnusedRestore =
            id.getOrigin().startsWith(BACKUP_ORIGIN_PREFIX)
                && id.getGenerationId() == 0
                && !hasFile(raftDirectory, SEGMENT_PREFIX);
      } else {
        // This is the origin if the member leads before it has followed.
        writeId(file, LogId.newBuilder().setOrigin(NEW_ORIGIN).build());
      }
    } catch (IOException failure) {
      throw new KelvinException(
          ErrorCode.CORRUPT_DATA,
          ("cannot open the Raft log in %s: %s. If the other coordinators are intact, remove that"
                  + " directory and restart; this one will catch up.")
              .formatted(raftDirectory, failure),
          failure);
    }
  }

  /** Fills {@code raftDirectory} with the {@code snapshot} of a backup; fails if it has a log. */
  public static void restoreLog(
      Path raftDirectory, String backupHash, ReplicatedState.Snapshot snapshot) throws IOException {
    Path file = raftDirectory.resolve(FILE_NAME);
    if (!hasLog(raftDirectory)) {
      writeId(file, LogId.newBuilder().setOrigin(UNFINISHED_RESTORE_ORIGIN).build());
    }
    SnapshotStore.initializeDirectory(raftDirectory, snapshot);
    writeId(file, LogId.newBuilder().setOrigin(BACKUP_ORIGIN_PREFIX + backupHash).build());
  }

  /** Records the generation id that this member's log has committed. */
  public synchronized void recordGeneration(long generationId) {
    recordLeadership();
    setId(id.toBuilder().setGenerationId(generationId).build());
  }

  LogId getId() {
    return id;
  }

  /** Records that this member writes entries of its own. */
  synchronized void recordLeadership() {
    isUnusedRestore = false;
    if (id.getOrigin().isEmpty()) {
      id = LogId.newBuilder().setOrigin(NEW_ORIGIN).build();
    }
  }

  boolean isMatching(LogId other) {
    LogId own = id;
    if (own.getGenerationId() != 0 && other.getGenerationId() != 0) {
      return own.getGenerationId() == other.getGenerationId();
    }
    return own.getOrigin().isEmpty()
        || other.getOrigin().isEmpty()
        || own.getOrigin().equals(other.getOrigin());
  }

  /**
   * Returns whether this member may elect the candidate. One whose generation began without this
   * member can be from an earlier restore of the same backup. If it is not, the majority that
   * committed its generation can elect it.
   */
  boolean allowsCandidate(LogId candidateId) {
    return isMatching(candidateId) && !(isUnusedRestore && candidateId.getGenerationId() != 0);
  }

  /** Returns whether {@code leaderId} matches, and if so completes this identity from it. */
  synchronized boolean tryFollow(LogId leaderId) {
    if (!isMatching(leaderId)) {
      return false;
    }
    if (id.getGenerationId() == 0) {
      setId(leaderId);
    }
    isUnusedRestore = false;
    return true;
  }

  static String describeId(LogId id) {
    return id.getGenerationId() == 0
        ? "origin " + id.getOrigin()
        : "generation %016x of origin %s".formatted(id.getGenerationId(), id.getOrigin());
  }

  private void setId(LogId newId) {
    if (!newId.equals(id)) {
      try {
        writeId(file, newId);
      } catch (IOException failure) {
        throw new UncheckedIOException("cannot write " + file, failure);
      }
      id = newId;
    }
  }

  private Optional<LogId> readId() throws IOException {
    Optional<String> text = ChecksummedLine.readLine(file);
    if (text.isEmpty()) {
      return Optional.empty();
    }
    Matcher line = LINE.matcher(text.get());
    if (!line.matches()) {
      throw new IOException(file + " has an unknown format");
    }
    LogId storedId =
        LogId.newBuilder()
            .setOrigin(line.group(1))
            .setGenerationId(HexFormat.fromHexDigitsToLong(line.group(2)))
            .build();
    if (!text.get().startsWith(PREFIX)) {
      setId(storedId);
    }
    return Optional.of(storedId);
  }

  private static void writeId(Path file, LogId id) throws IOException {
    ChecksummedLine.writeLine(
        file, PREFIX + "%s %016x".formatted(id.getOrigin(), id.getGenerationId()));
  }

  private static boolean hasUnfinishedRestore(Path file) {
    try {
      return ChecksummedLine.readLine(file)
          .filter(text -> text.startsWith(PREFIX + UNFINISHED_RESTORE_ORIGIN))
          .isPresent();
    } catch (IOException _) {
      // The constructor reports a damaged file beside a log, and replaces any other.
      return false;
    }
  }

  private static boolean hasLog(Path raftDirectory) throws IOException {
    return hasFile(raftDirectory, SEGMENT_PREFIX) || hasFile(raftDirectory, "snapshot.");
  }

  private static boolean hasFile(Path raftDirectory, String prefix) throws IOException {
    Path groupDirectory = raftDirectory.resolve(RatisSettings.GROUP_ID.getUuid().toString());
    if (Files.notExists(groupDirectory)) {
      return false;
    }
    try (Stream<Path> files = Files.walk(groupDirectory, 2)) {
      return files
          .map(path -> String.valueOf(path.getFileName()))
          .anyMatch(name -> name.startsWith(prefix));
    }
  }
}
