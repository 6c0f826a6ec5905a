package io.kelvin.cli.ingest;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.Terminal;
import io.kelvin.client.TileUploader;
import io.kelvin.core.KelvinException;
import io.kelvin.sources.Archives;
import io.kelvin.sources.LocalFile;
import io.kelvin.sources.ManifestReader;
import io.kelvin.sources.RemoteFile;
import io.kelvin.sources.SourceEntry;
import io.kelvin.sources.SourceFile;
import io.kelvin.sources.SourceListener;
import io.kelvin.sources.SourceStores;
import io.kelvin.sources.StacReader;
import io.kelvin.sources.StagingDirectory;
import io.kelvin.sources.Urls;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Expands the paths, URLs, manifests and catalogs of one command into tiles, and ingests them as
 * they are listed. A source that fails is reported, and the others go on.
 */
public final class SourceLoader implements SourceListener {
  private static final int MAX_STAGED_FILE_COUNT = 16;
  private static final int MAX_STAGED_ARCHIVE_COUNT = 4;

  private final IngestPipeline pipeline;
  private final SourceStores stores;
  private final SourceOptions options;
  private final Terminal terminal;
  private final Fingerprints fingerprints;
  private final TileSubmitter submitter;
  private final ExecutorService archiveThreads = Executors.newCachedThreadPool();
  private final Semaphore archiveSlots = new Semaphore(MAX_STAGED_ARCHIVE_COUNT);
  private final CommandTiles commandTiles;
  private final List<Source> pendingSources = new ArrayList<>();
  private final List<CompletableFuture<?>> runningBatches = new ArrayList<>();
  private final Queue<Source> postponedSources = new ConcurrentLinkedQueue<>();
  private final Queue<PostponedMembers> postponedMembers = new ConcurrentLinkedQueue<>();

  /** With {@code --replace}, the sources of other shards, and the archives that have some. */
  private final Queue<Source> otherShardSources = new ConcurrentLinkedQueue<>();

  /** The members of {@code archive} that wait for the end of the listing, by path. */
  private record PostponedMembers(Source archive, Set<String> paths) {}

  public SourceLoader(
      IngestPipeline pipeline,
      TileUploader uploader,
      SourceStores stores,
      SourceOptions options,
      Terminal terminal) {
    this.pipeline = pipeline;
    this.stores = stores;
    this.options = options;
    this.terminal = terminal;
    commandTiles = new CommandTiles(pipeline.isReplacing());
    fingerprints = new Fingerprints(uploader, terminal);
    var slots = new Semaphore(MAX_STAGED_FILE_COUNT, true);
    submitter =
        new TileSubmitter(
            pipeline,
            new SourceInput.Context(
                options, uploader, commandTiles, fingerprints, slots, terminal));
  }

  /** Ingests the result of {@link InputFiles#listSources}. */
  public void loadSources(List<Source> sources) {
    options.scenes().joinSources(sources).forEach(this::queueSource);
  }

  /** Ingests the file at {@code url}, or the files below it. */
  public void loadUrl(String url, @Nullable String tileId) {
    reportFailure(
        Urls.removeCredentials(url),
        () -> addEntry(new SourceEntry(stores.getFile(url), tileId, null, null)));
  }

  /** Reads the manifest at {@code location}, or standard input for "-". */
  public void loadManifest(String location) {
    String name = Urls.removeCredentials(location);
    reportFailure(
        name,
        () -> {
          if (location.equals("-")) {
            ManifestReader.readEntries("standard input", System.in, false, stores, this);
            return;
          }
          SourceFile file = stores.getFile(location);
          // A server would not keep the connection open for as long as the ingest takes.
          try (StagingDirectory staging = options.createStaging(name);
              InputStream stream = Files.newInputStream(staging.stageFile(file).path())) {
            ManifestReader.readEntries(name, stream, file instanceof RemoteFile, stores, this);
          }
        });
  }

  public void loadStac(String location, @Nullable String assetKey) {
    reportFailure(
        Urls.removeCredentials(location),
        () ->
            new StacReader(
                    stores, assetKey, name -> FileKind.classifyName(name) == FileKind.DATA, this)
                .readEntries(stores.getFile(location)));
  }

  @Override
  public void addEntry(SourceEntry entry) {
    SourceFile file = entry.file();
    reportFailure(
        file.getLocation(),
        () -> {
          List<Source> sources = List.of(Source.ofEntry(entry));
          if (file instanceof LocalFile(Path path) && Files.isDirectory(path)) {
            sources =
                InputFiles.listSources(
                    List.of(path), entry.tileId(), options.timePattern() != null, terminal);
            sources.forEach(source -> addSource(inheritTime(source, entry)));
          } else if (entry.tileId() != null
              || FileKind.classifyName(file.getName()) == FileKind.DATA
              || !listObjects(entry)) {
            addSource(sources.getFirst());
          }
        });
  }

  /** Returns whether {@code entry} is a prefix of objects. */
  private boolean listObjects(SourceEntry entry) {
    var skippedFiles = new SkippedFiles(entry.file().getLocation());
    long[] counts = new long[2];
    stores.listObjects(
        entry.file(),
        (relativePath, file) -> {
          counts[0]++;
          if (!("/" + relativePath).contains("/.") && !relativePath.matches("(?s)(.*/)?")) {
            skippedFiles
                .classifyFile(file)
                .ifPresent(
                    source -> {
                      counts[1]++;
                      addSource(inheritTime(source, entry));
                    });
          }
        });
    skippedFiles.printNote(terminal);
    if (counts[1] == 0 && (counts[0] > 0 || entry.file().getName().isEmpty())) {
      throw InputFiles.createEmptyError(entry.file().getLocation());
    }
    return counts[0] > 0;
  }

  private static Source inheritTime(Source source, SourceEntry parent) {
    return new Source(
        new SourceEntry(source.getFile(), source.entry().tileId(), parent.time(), parent.asset()),
        source.failure(),
        source.member(),
        source.scene());
  }

  @Override
  public void addFailure(String name, KelvinException failure) {
    commandTiles.addListingFailure(name);
    pipeline.reportFailure(name, failure);
  }

  @Override
  public void addWarning(String name, String warning) {
    pipeline.reportWarning(name, warning);
  }

  private void addSource(Source source) {
    queueSource(options.scenes().refuseSingleFile(source));
    if (pendingSources.size() >= TileSubmitter.LOOKUP_SIZE) {
      flushSources();
    }
  }

  private void queueSource(Source source) {
    if (isOpenedArchive(source)) {
      commandTiles.openListing();
      pendingSources.add(source);
    } else if (submitter.announceSource(source)) {
      pendingSources.add(source);
    } else if (pipeline.isReplacing() && source.failure() == null) {
      otherShardSources.add(source);
    }
  }

  private void flushSources() {
    List<Source> archives = pendingSources.stream().filter(SourceLoader::isOpenedArchive).toList();
    runningBatches.removeIf(CompletableFuture::isDone);
    runningBatches.add(
        submitter.submitSources(
            pendingSources.stream().filter(source -> !isOpenedArchive(source)).toList(),
            postponedSources::add));
    pendingSources.clear();
    archives.forEach(archive -> startArchiveTask(() -> loadArchive(archive)));
  }

  private void startArchiveTask(Runnable task) {
    archiveSlots.acquireUninterruptibly();
    archiveThreads.execute(
        () -> {
          try {
            task.run();
          } finally {
            archiveSlots.release();
          }
        });
  }

  private static boolean isOpenedArchive(Source source) {
    return source.isArchive() && source.failure() == null;
  }

  private void loadArchive(Source archive) {
    var isListed = new AtomicBoolean();
    ingestMembers(
        archive,
        members -> {
          List<Source> selected = members.stream().filter(submitter::announceSource).toList();
          if (pipeline.isReplacing() && selected.size() < members.size()) {
            otherShardSources.add(archive);
          }
          isListed.set(true);
          commandTiles.closeListing();
          return selected;
        });
    if (!isListed.get()) {
      commandTiles.closeListing();
    }
  }

  private void reloadArchive(PostponedMembers postponed) {
    ingestMembers(
        postponed.archive,
        members -> {
          List<Source> selected =
              members.stream().filter(member -> postponed.paths.contains(getPath(member))).toList();
          if (selected.size() < postponed.paths.size()) {
            throw Arguments.createError("the archive has changed during the ingest");
          }
          return selected;
        });
  }

  /** Reads the sources of other shards, one of which may be a rival of a postponed source. */
  private void compareOtherShards() {
    for (Source archive : otherShardSources.stream().filter(Source::isArchive).toList()) {
      startArchiveTask(() -> reportFailure(archive.getLocation(), () -> compareMembers(archive)));
    }
    submitter
        .submitDryRuns(otherShardSources.stream().filter(source -> !source.isArchive()).toList())
        .join();
    awaitArchiveTasks();
  }

  private void compareMembers(Source archive) throws IOException {
    try (StagingDirectory staging = options.createStaging(archive.getLocation())) {
      submitter
          .submitDryRuns(
              extractMembers(archive, staging).stream()
                  .filter(
                      member ->
                          member.failure() == null
                              && !options.shard().containsTile(member.getTileId()))
                  .toList())
          .join();
    }
  }

  private void awaitArchiveTasks() {
    archiveSlots.acquireUninterruptibly(MAX_STAGED_ARCHIVE_COUNT);
    archiveSlots.release(MAX_STAGED_ARCHIVE_COUNT);
  }

  private static String getPath(Source member) {
    return Objects.requireNonNull(member.member()).path();
  }

  /** Returns once the selected members are ingested, since their files are then deleted. */
  private void ingestMembers(Source archive, UnaryOperator<List<Source>> selection) {
    reportFailure(
        archive.getLocation(),
        () -> {
          pipeline.checkNoFatalFailure();
          Set<String> postponedPaths = ConcurrentHashMap.newKeySet();
          try (StagingDirectory staging = options.createStaging(archive.getLocation())) {
            submitter
                .submitSources(
                    selection.apply(extractMembers(archive, staging)),
                    member -> postponedPaths.add(getPath(member)))
                .join();
          }
          if (!postponedPaths.isEmpty()) {
            postponedMembers.add(new PostponedMembers(archive, postponedPaths));
          }
        });
  }

  private List<Source> extractMembers(Source archive, StagingDirectory staging) throws IOException {
    StagingDirectory.StagedFile staged = staging.stageFile(archive.getFile());
    Path directory = Archives.extractMembers(staged.path(), archive.getFile().getName(), staging);
    List<Source> members =
        InputFiles.listMembers(
            directory,
            archive.getFile(),
            staged.revision(),
            archive.entry().tileId(),
            options.timePattern() != null,
            terminal);
    return options.scenes().joinSources(members).stream()
        .map(file -> inheritTime(file, archive.entry()))
        .toList();
  }

  private interface Listing {
    void run() throws IOException;
  }

  private void reportFailure(String name, Listing listing) {
    try {
      listing.run();
    } catch (IOException failure) {
      addFailure(name, Arguments.createError(name + ": cannot be read: " + failure));
    } catch (RuntimeException | Error failure) {
      addFailure(name, KelvinException.from(failure));
    }
  }

  /** Waits for all tiles, prints the totals, and returns the exit status. */
  public int finish() {
    commandTiles.closeListing();
    flushSources();
    runningBatches.forEach(CompletableFuture::join);
    awaitArchiveTasks();
    if (commandTiles.hasSuccessors()) {
      compareOtherShards();
    }
    commandTiles.closeSuccessors();
    // Every listing has ended, so no source is postponed again.
    var _ = submitter.submitSources(List.copyOf(postponedSources), _ -> {});
    postponedMembers.forEach(members -> startArchiveTask(() -> reloadArchive(members)));
    archiveThreads.close();
    int exitStatus = pipeline.finish();
    fingerprints.flushBatch();
    return exitStatus;
  }
}
