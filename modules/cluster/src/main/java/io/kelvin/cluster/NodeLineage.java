package io.kelvin.cluster;

import io.kelvin.protocol.proto.HeartbeatRequest;
import io.kelvin.protocol.proto.Lineage;
import io.kelvin.transport.ChecksummedLine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The catalog that a storage or compute node's files belong to. The file {@code lineage} has one
 * line: {@code kelvin-lineage 1 CLUSTER_ID GENERATION_ID EARLIER_GENERATION_ID... CRC32C}.
 */
public final class NodeLineage {
  private static final Logger LOG = LoggerFactory.getLogger(NodeLineage.class);
  private static final String FILE_NAME = "lineage";
  private static final String PREFIX = "kelvin-lineage 1 ";
  private static final int SECTOR_BYTES = 512;
  private static final Pattern LINE = Pattern.compile(PREFIX + "[0-9a-f]{16}( [0-9a-f]{16})+");

  private final @Nullable Path file;
  private Lineage lineage = Lineage.getDefaultInstance();
  private List<Long> sampleBlobIds = List.of();
  private boolean isUnsaved;
  private Runnable changeListener = () -> {};

  /** Creates the lineage of a node that has no directory. */
  public NodeLineage() {
    file = null;
  }

  /**
   * Reads the lineage of {@code dataDirectory}. If it has none, {@code sampleTiles} supplies the
   * ids of some of its tiles, by which the leader recognizes a directory of an earlier release.
   */
  public NodeLineage(Path dataDirectory, Supplier<List<Long>> sampleTiles) {
    file = dataDirectory.resolve(FILE_NAME);
    try {
      Optional<String> line = ChecksummedLine.readLine(file);
      if (line.isPresent()) {
        lineage = parseLine(line.get());
      } else {
        sampleBlobIds = sampleTiles.get();
      }
    } catch (IOException failure) {
      throw DataDirectory.createError(
          dataDirectory,
          "has an unreadable file '%s' (%s); delete it if the directory is this cluster's"
              .formatted(FILE_NAME, failure.getMessage()));
    }
  }

  /**
   * Runs {@code listener} on the heartbeats' loop whenever the lineage changes, before the node
   * registers with the new one. Returns this object.
   */
  public NodeLineage setChangeListener(Runnable listener) {
    changeListener = listener;
    return this;
  }

  /** Returns the catalog generation that the node has joined, or 0. */
  public long getGenerationId() {
    return lineage.getGenerationId();
  }

  /** Returns the lineage of {@code dataDirectory}, or an empty one if it has no intact file. */
  static Lineage readLineageOrEmpty(Path dataDirectory) {
    try {
      Optional<String> line = ChecksummedLine.readLine(dataDirectory.resolve(FILE_NAME));
      return line.isPresent() ? parseLine(line.get()) : Lineage.getDefaultInstance();
    } catch (IOException _) {
      return Lineage.getDefaultInstance();
    }
  }

  /** Adds the lineage to {@code heartbeat}, and repeats a write that has failed. */
  HeartbeatRequest.Builder describeLineage(HeartbeatRequest.Builder heartbeat) {
    if (isUnsaved) {
      saveLineage();
    }
    return heartbeat.setLineage(lineage).addAllSampleBlobIds(sampleBlobIds);
  }

  /** Records the lineage that the leader has assigned. */
  void adoptLineage(Lineage assigned) {
    LOG.info(
        "this node joins generation {} of cluster {}",
        HexFormat.of().toHexDigits(assigned.getGenerationId()),
        HexFormat.of().toHexDigits(assigned.getClusterId()));
    lineage = assigned;
    sampleBlobIds = List.of();
    changeListener.run();
    saveLineage();
  }

  /** A node with a full or read-only disk must still serve its tiles, so a failure is not fatal. */
  private void saveLineage() {
    if (file == null) {
      return;
    }
    String ids =
        Stream.concat(
                Stream.of(lineage.getClusterId(), lineage.getGenerationId()),
                lineage.getEarlierGenerationIdsList().stream())
            .map(id -> HexFormat.of().toHexDigits(id))
            .collect(Collectors.joining(" "));
    try {
      if (ChecksummedLine.appendChecksum(PREFIX + ids).length() < SECTOR_BYTES) {
        ChecksummedLine.writeLineOnFullDisk(file, PREFIX + ids);
      } else {
        ChecksummedLine.writeLine(file, PREFIX + ids);
      }
      isUnsaved = false;
    } catch (IOException failure) {
      if (!isUnsaved) {
        LOG.warn("cannot write {} yet: {}", file, failure.toString());
      }
      isUnsaved = true;
    }
  }

  private static Lineage parseLine(String line) throws IOException {
    if (!LINE.matcher(line).matches()) {
      throw new IOException("its format is unknown");
    }
    List<Long> ids =
        Arrays.stream(line.substring(PREFIX.length()).split(" ", -1))
            .map(HexFormat::fromHexDigitsToLong)
            .toList();
    return Lineage.newBuilder()
        .setClusterId(ids.get(0))
        .setGenerationId(ids.get(1))
        .addAllEarlierGenerationIds(ids.subList(2, ids.size()))
        .build();
  }
}
