package io.kelvin.cli.ingest;

import io.kelvin.cli.console.Terminal;
import io.kelvin.core.Json;
import io.kelvin.core.TileMetadata;
import io.kelvin.format.TileData;
import io.kelvin.ingest.FileLabel;
import io.kelvin.ingest.TileSource;
import io.kelvin.sources.LocalFile;
import io.kelvin.sources.Packaging;
import io.kelvin.sources.SourceFile;
import io.kelvin.sources.StagingDirectory;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The tile of one source. One thread at a time may use it. */
final class SourceInput implements TileInput {
  /** What the inputs of one command share. {@code stagingSlots} bounds the staged sources. */
  record Context(
      SourceOptions options,
      Fingerprints fingerprints,
      Semaphore stagingSlots,
      Terminal terminal) {}

  private final Source source;
  private final Context context;
  private final boolean isRepeatedId;
  private final @Nullable Map<String, Object> liveTile;
  private @Nullable FileOpener opener;
  private @Nullable Path path;

  /** Precedes the read, so that a change during or after it gives another fingerprint. */
  private Optional<String> revision = Optional.empty();

  /**
   * @param isRepeatedId whether an earlier source of the command has the same tile id
   * @param liveTile the stored tile with its fingerprint, if an unchanged source is to be skipped
   */
  SourceInput(
      Source source,
      Context context,
      boolean isRepeatedId,
      @Nullable Map<String, Object> liveTile) {
    this.source = source;
    this.context = context;
    this.isRepeatedId = isRepeatedId;
    this.liveTile = liveTile;
  }

  @Override
  public String getTileId() {
    return source.getTileId();
  }

  @Override
  public String getLocation() {
    return source.getLocation();
  }

  @Override
  public boolean mayReplace() {
    return !isRepeatedId;
  }

  @Override
  public List<String> listOptionsTexts() {
    return getOpener().listOptionsTexts();
  }

  private FileOpener getOpener() {
    if (opener == null) {
      opener = context.options().createOpener(source.entry());
    }
    return opener;
  }

  /** A tile without a reachable replica is not skipped, since its file restores it. */
  @Override
  public Optional<Map<String, Object>> findUnchangedTile() {
    if (source.failure() != null) {
      throw source.failure();
    }
    Map<String, Object> tile = liveTile;
    return tile == null || Json.getList(tile, "replicas").isEmpty()
        ? Optional.empty()
        : SourceRevisions.fetchRevision(source)
            .filter(text -> computeFingerprint(text).equals(tile.get("fingerprint")))
            .map(_ -> tile);
  }

  private String computeFingerprint(String sourceRevision) {
    List<Object> parts =
        List.of(
            getLocation(),
            getOpener().storesFootprints() ? sourceRevision + " footprints" : sourceRevision,
            getOpener().createRequest().options().toJson(),
            new TreeMap<>(context.options().units()));
    return HexFormat.of().toHexDigits(Sha256.computePrefix(Json.write(parts)));
  }

  @Override
  public Runnable stageData() {
    getOpener(); // fails before the download if the name has no time
    SourceFile file = source.getFile();
    if (file instanceof LocalFile local && Packaging.findByName(file.getName()) == Packaging.NONE) {
      revision = SourceRevisions.fetchRevision(source);
      path = local.path();
      return () -> {};
    }
    StagingDirectory staging = context.options().createStaging(getLocation());
    context.stagingSlots().acquireUninterruptibly();
    Runnable release =
        () -> {
          context.stagingSlots().release();
          staging.close();
        };
    try {
      StagingDirectory.StagedFile staged = staging.stageFile(file);
      path = staged.path();
      revision = SourceRevisions.addSidecars(file, staged.revision(), staging::stageSidecar);
      revision = source.member() == null ? revision : SourceRevisions.fetchRevision(source);
      return release;
    } catch (RuntimeException | Error failure) {
      release.run();
      throw failure;
    }
  }

  @Override
  public TileContent readData(LongConsumer reserveHeap, Consumer<String> warnings) {
    if (source.scene() != null) {
      return source.scene().readData(getOpener(), reserveHeap, warnings);
    }
    FileLabel label = createLabel();
    try (TileSource tile = getOpener().openFile(Objects.requireNonNull(path), label)) {
      tile.getDescription().warnings().forEach(warnings);
      reserveHeap.accept(tile.getDescription().estimatedHeapBytes());
      TileData data = tile.read(warnings);
      getOpener().saveLayoutIfRequested(tile, context.terminal());
      return context
          .options()
          .groupedNames()
          .assignNames(
              new TileContent(data, tile.readMetadata(data)),
              tile,
              getOpener().createRequest().withFile(label.operand()),
              warnings)
          .relabelVariables(context.options().units());
    }
  }

  private FileLabel createLabel() {
    Source.Member member = source.member();
    if (member != null) {
      return new FileLabel(getLocation(), member.archiveLocation());
    }
    String text =
        source.getFile() instanceof LocalFile(Path file) ? file.toString() : getLocation();
    return new FileLabel(text, text);
  }

  @Override
  public boolean refreshNames(TileMetadata rejected) {
    return context.options().groupedNames().refreshNames(rejected.sources());
  }

  @Override
  public void recordVersion(long version) {
    if (!isRepeatedId) {
      revision.ifPresent(
          text -> context.fingerprints().addFingerprint(version, computeFingerprint(text)));
    }
  }
}
