package io.kelvin.cli.ingest;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.Terminal;
import io.kelvin.client.ConflictOptions;
import io.kelvin.client.TileUploader;
import io.kelvin.core.Json;
import io.kelvin.core.TileMetadata;
import io.kelvin.format.TileData;
import io.kelvin.ingest.FileLabel;
import io.kelvin.ingest.TileSource;
import io.kelvin.ingest.geotiff.Sidecars;
import io.kelvin.sources.LocalFile;
import io.kelvin.sources.Packaging;
import io.kelvin.sources.SourceFile;
import io.kelvin.sources.StagingDirectory;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The tile of one source. One thread at a time may use it. */
final class SourceInput implements TileInput {
  /** What the inputs of one command share. {@code stagingSlots} bounds the staged sources. */
  record Context(
      SourceOptions options,
      TileUploader uploader,
      CommandTiles commandTiles,
      Fingerprints fingerprints,
      Semaphore stagingSlots,
      Terminal terminal) {}

  private final Source source;
  private final Context context;
  private final List<Map<String, Object>> liveTiles;
  private @Nullable FileOpener opener;
  private @Nullable TileTarget target;
  private @Nullable Path path;

  /** Set once the staged file has turned out to be a GeoTIFF. */
  private @Nullable SidecarLookup sidecars;

  /** Precedes the read, so that a change during or after it gives another fingerprint. */
  private Optional<String> revision = Optional.empty();

  /**
   * @param liveTiles the stored tiles under the source's ids, with their fingerprints, if an
   *     unchanged source is to be skipped
   */
  SourceInput(Source source, Context context, List<Map<String, Object>> liveTiles) {
    this.source = source;
    this.context = context;
    this.liveTiles = liveTiles;
  }

  @Override
  public String getTileId() {
    return target == null ? source.getTileId() : target.getTileId();
  }

  @Override
  public String getLocation() {
    return source.getLocation();
  }

  @Override
  public Function<Sender, Map<String, Object>> prepareUpload(
      ConflictOptions options, Consumer<String> warnings) {
    var newTarget = new TileTarget(source, context.commandTiles(), context.uploader(), options);
    target = newTarget;
    return sender -> newTarget.sendTile(sender, warnings);
  }

  @Override
  public List<String> listOptionsTexts() {
    return getOpener().listOptionsTexts(sidecars != null);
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
    for (Map<String, Object> tile : liveTiles) {
      String tileId = Json.getString(tile, "tile_id");
      String fingerprint = Json.getString(tile, "fingerprint");
      if (!Json.getList(tile, "replicas").isEmpty()
          && !context.commandTiles().isAcknowledged(tileId)
          && SourceRevisions.isUnchanged(
              source,
              text -> Fingerprints.isFingerprintOf(listFingerprintParts(text), fingerprint))) {
        context.commandTiles().addAcknowledgement(tileId);
        return Optional.of(tile);
      }
    }
    return Optional.empty();
  }

  /** Returns everything that decides which tile the source gives. */
  private List<Object> listFingerprintParts(String sourceRevision) {
    return List.of(
        source.getIdentity(),
        sourceRevision,
        getOpener().describeLayers(),
        new TreeMap<>(context.options().units()),
        context.options().groupedNames().ignoresDataset());
  }

  @Override
  public Runnable stageData() {
    getOpener(); // fails before the download if the name has no time
    SourceFile file = source.getFile();
    if (file instanceof LocalFile local && Packaging.findByName(file.getName()) == Packaging.NONE) {
      Optional<String> ownRevision = SourceRevisions.fetchOwnRevision(file);
      path = local.path();
      sidecars = Sidecars.isTiff(path) ? SidecarLookup.fetchRevisions(file) : null;
      setRevision(ownRevision);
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
      sidecars = Sidecars.isTiff(path) ? SidecarLookup.stageFiles(file, path, staging) : null;
      checkNoSidecarIsLost();
      setRevision(staged.revision());
      return release;
    } catch (RuntimeException | Error failure) {
      release.run();
      throw failure;
    }
  }

  private void setRevision(Optional<String> ownRevision) {
    if (source.scene() != null || source.member() != null) {
      revision = SourceRevisions.fetchImageRevision(source);
    } else {
      revision = sidecars == null ? ownRevision : sidecars.extendRevision(ownRevision);
    }
  }

  private void checkNoSidecarIsLost() {
    if (sidecars != null
        && !sidecars.getUnknownKinds().isEmpty()
        && !Collections.disjoint(
            sidecars.getUnknownKinds(), context.fingerprints().fetchSidecarKinds(getTileId()))) {
      throw Arguments.createError(
          "%s: its tile was read with a sidecar that cannot be read now (%s); if that sidecar was removed, delete the tile first"
              .formatted(getLocation(), sidecars.findUnknownReason().orElseThrow()));
    }
  }

  @Override
  public TileContent readData(LongConsumer reserveHeap, Consumer<String> warnings) {
    if (source.scene() != null) {
      return source.scene().readData(getOpener(), reserveHeap, warnings);
    }
    if (sidecars != null) {
      sidecars
          .findUnknownReason()
          .map(reason -> "it is unknown whether a sidecar has its scaling or mask, since " + reason)
          .ifPresent(warnings);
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
      return new FileLabel(getLocation(), member.archive().getLocation());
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
    if (!context.commandTiles().isAcknowledged(getTileId())) {
      context.commandTiles().addAcknowledgement(getTileId());
      Set<Sidecars.Kind> kinds = sidecars == null ? Set.of() : sidecars.getFoundKinds();
      revision
          .map(text -> Fingerprints.computeFingerprint(listFingerprintParts(text), kinds))
          .ifPresent(fingerprint -> context.fingerprints().addFingerprint(version, fingerprint));
    }
  }
}
