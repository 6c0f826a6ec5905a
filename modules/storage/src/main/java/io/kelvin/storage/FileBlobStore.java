package io.kelvin.storage;

import io.kelvin.cluster.DataDirectory;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BlobHeader;
import io.kelvin.protocol.proto.BlobFileKind;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.transport.FilePayload;
import io.kelvin.transport.PageCache;
import io.kelvin.transport.Payload;
import io.kelvin.transport.PayloadPool;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Blobs as one {@link BlobFile} each. The directories are the only index, so memory does not grow
 * with the number of blobs. A draft is written under {@code drafts} and renamed into its {@link
 * Shard}.
 */
public final class FileBlobStore implements BlobStore, AutoCloseable {
  /** Limits on disk space and on cached file descriptors. */
  public record Limits(long minFreeDiskBytes, long maxStoredBytes, int maxOpenFiles) {}

  private static final Logger LOG = LoggerFactory.getLogger(FileBlobStore.class);
  private static final Pattern DRAFT_NAME = Pattern.compile("draft-[0-9]+");
  private static final int PAGE_SIZE = 16_384;

  /** Of the space that tiles do not occupy, slice packs leave one part in this many. */
  private static final int TILE_RESERVE_DIVISOR = 4;

  private final Path directory;
  private final @Nullable Object lockFileKey;
  private final Path draftDirectory;
  private final Limits limits;
  private final PayloadPool pool;
  private final OpenFileCache cache;
  private final RangeLoader loader;
  private final AtomicLong tileBytes = new AtomicLong();
  private final AtomicLong resultBytes = new AtomicLong();
  private final AtomicLong draftBytes = new AtomicLong();
  private final AtomicLong draftCount = new AtomicLong();
  private final List<Shard> tileShards;
  private final List<Shard> resultShards;
  private final Quarantine quarantine;
  private final MaintenanceFiles maintenanceFiles;
  private final RunningReads runningReads = new RunningReads();

  /** The probe repeats the start of this range, because it cannot observe a {@code sendfile}. */
  private volatile @Nullable Range lastTileRange;

  /** Whether the probe could create no file for lack of space, as when no inode is left. */
  private volatile boolean isFileCreationFailing;

  private volatile long rewriteReserveBytes;

  /** Opens the store, removes earlier drafts, and restores quarantined tiles that are intact. */
  public FileBlobStore(Path directory, Limits limits, PayloadPool pool) {
    this.directory = directory;
    lockFileKey = readLockFileKey();
    this.limits = limits;
    this.pool = pool;
    cache = new OpenFileCache(limits.maxOpenFiles());
    loader = new RangeLoader(pool, new CacheBypass(this::getStoredBytes, this::isEvicted));
    quarantine = new Quarantine(directory.resolve("corrupt"));
    maintenanceFiles = new MaintenanceFiles(directory);
    draftDirectory =
        DataDirectory.createTemporaryDirectory(directory.resolve("drafts"), DRAFT_NAME);
    try {
      tileShards = createShards("tiles", BlobKind.BLOB_KIND_TILE, tileBytes);
      resultShards = createShards("results", BlobKind.BLOB_KIND_RESULT, resultBytes);
      DataDirectory.sync(directory);
      // An earlier process can have died between a rename and its fsync.
      for (Shard shard : tileShards) {
        shard.sync();
      }
      restoreQuarantinedTiles();
    } catch (IOException failure) {
      throw convert("open the blob store", failure);
    }
  }

  /** Counts the existing files into {@link #getStoredBytes}; slow on a large, cold disk. */
  public void measureStoredBytes() {
    for (int index = 0; index < Shard.COUNT; index++) {
      for (Shard shard : List.of(tileShards.get(index), resultShards.get(index))) {
        try {
          shard.measure();
        } catch (IOException failure) {
          LOG.warn("cannot measure a directory of the blob store: {}", failure.toString());
        }
      }
    }
  }

  @Override
  public Draft createDraft(long length) {
    return createDraft(length, 0, 0);
  }

  @Override
  public Draft createTileDraft(BlobKey key, long length) {
    // A truncated file has given up space that belongs to its tile.
    boolean replacesFile =
        Stream.of(quarantine.getPath(key.id()), getShard(key).getPath(key)).anyMatch(Files::exists);
    return createDraft(length, 0, replacesFile ? length : 0);
  }

  @Override
  public Draft createRewriteDraft(long length) {
    synchronized (draftBytes) {
      return createDraft(length, 0, getRewriteBytes() - getFreeBytes());
    }
  }

  /** {@code extraBytes} are available besides the free ones. */
  private Draft createDraft(long length, long reserveBytes, long extraBytes) {
    checkDirectoryUnchanged();
    synchronized (draftBytes) {
      long freeBytes = Math.max(0, getFreeBytes() - reserveBytes) + extraBytes;
      if (length > freeBytes) {
        throw new KelvinException(
            ErrorCode.DISK_FULL,
            "the disk of %s is full: %d bytes are needed and %d are available for %s"
                .formatted(directory, length, freeBytes, reserveBytes > 0 ? "results" : "blobs"));
      }
      draftBytes.addAndGet(length);
    }
    try {
      return new FileDraft(createDraftPath(), length);
    } catch (IOException failure) {
      draftBytes.addAndGet(-length);
      throw convert("create a blob", failure);
    }
  }

  @Override
  public Draft createPackDraft(long length) {
    return createDraft(length, getTileReserveBytes(), 0);
  }

  @Override
  public @Nullable Info getInfo(BlobKey key) {
    OpenFileCache.Entry entry = open(getShard(key).getPath(key), key, 0, DiskMeter.NONE);
    if (entry == null) {
      return null;
    }
    entry.file().release();
    return entry.info();
  }

  @Override
  public long getStoredLength(BlobKey key) {
    return getContentLength(getShard(key).getPath(key));
  }

  @Override
  public long getQuarantinedLength(BlobKey key) {
    return getContentLength(quarantine.getServedPath(key.id()));
  }

  @Override
  public boolean hasPartialFile(BlobKey key) {
    return Files.exists(quarantine.getPartialPath(key.id()));
  }

  @Override
  public @Nullable FileBytes readFile(BlobFileKind fileKind, Range range) {
    BlobKey key = range.key();
    Path path =
        switch (fileKind) {
          case BLOB_FILE_KIND_QUARANTINED -> quarantine.getPath(key.id());
          case BLOB_FILE_KIND_PARTIAL -> quarantine.getPartialPath(key.id());
          default -> getShard(key).getPath(key);
        };
    try (FileChannel channel = FileChannel.open(path)) {
      // Read-ahead would retry a bad sector for each page before it.
      PageCache.disableReadAhead(channel);
      return new BlobFile(path, channel).readAroundErrors(range.offset(), range.length());
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException _) {
      BitSet unreadableIndices = new BitSet();
      unreadableIndices.set(0, range.length());
      return new FileBytes(ByteBuffer.allocate(range.length()), unreadableIndices);
    }
  }

  @Override
  public @Nullable ByteBuffer readUncached(Range range, DiskMeter meter) {
    Path path = getShard(range.key()).getPath(range.key());
    long start = BlobFile.HEADER_LENGTH + range.offset();
    ByteBuffer bytes = ByteBuffer.allocate(range.length());
    try (RunningReads.Read running = runningReads.startRead();
        DirectReader reader = new DirectReader()) {
      for (Extent read : Extent.planReads(List.of(new Extent(start, start + range.length())))) {
        ByteBuffer direct = reader.tryRead(path, read);
        running.recordProgress();
        meter.recordRead(read.getLength(), read.start() <= start);
        if (direct == null) {
          return readAfterEviction(path, range);
        }
        bytes.put(direct.position((int) Math.max(0, start - read.start())));
      }
    }
    return bytes.flip();
  }

  @Override
  public Payload read(List<Range> ranges, IntConsumer onMissing) {
    try (FileRanges files = openFiles(ranges, DiskMeter.NONE)) {
      return files.read(0, ranges.size(), onMissing);
    }
  }

  @Override
  public @Nullable OpenRanges openCached(List<Range> ranges) {
    recordLastRange(ranges);
    FileRanges files = new FileRanges(ranges, pool);
    int index = 0;
    while (index < ranges.size()) {
      OpenFileCache.Entry entry = cache.acquire(ranges.get(index).key());
      if (entry == null) {
        break;
      }
      index = files.addFile(index, entry);
    }
    if (index == ranges.size() && files.isCached()) {
      return files;
    }
    files.close();
    return null;
  }

  @Override
  public List<OpenRanges> load(List<List<Range>> requests, DiskMeter meter) {
    try (RunningReads.Read running = runningReads.startRead()) {
      DiskMeter progressMeter =
          (byteCount, isSeek) -> {
            running.recordProgress();
            meter.recordRead(byteCount, isSeek);
          };
      List<FileRanges> files = new ArrayList<>();
      try {
        requests.forEach(ranges -> files.add(openFiles(ranges, progressMeter)));
      } catch (RuntimeException failure) {
        files.forEach(FileRanges::close);
        throw failure;
      }
      return loader.loadRequests(files, progressMeter, meter.hasBacklog());
    }
  }

  @Override
  public Verification startVerification(BlobKey key) {
    Verification file =
        new FileVerification(getShard(key).getPath(key), key, pool, runningReads, true);
    return new Verification() {
      @Override
      public @Nullable Condition verifyNextPiece(DiskMeter meter) {
        Condition condition = file.verifyNextPiece(meter);
        return condition == null ? null : applyCondition(key, condition);
      }

      @Override
      public void close() {
        file.close();
      }
    };
  }

  @Override
  public Condition verify(BlobKey key) {
    return applyCondition(key, verifyFile(getShard(key).getPath(key), key));
  }

  @Override
  public Condition quarantineIfDamaged(BlobKey key) {
    synchronized (getShard(key).getReplacementLock()) {
      Condition condition = verify(key);
      if (condition == Condition.CORRUPT || (condition == Condition.UNREADABLE && !key.isTile())) {
        quarantine(key);
      }
      return condition;
    }
  }

  @Override
  public List<BlobKey> listQuarantinedTiles() {
    try {
      return quarantine.listTiles();
    } catch (IOException failure) {
      // The files only take space, which must not cost the node its inventory.
      LOG.warn("cannot list the quarantine: {}", failure.toString());
      return List.of();
    }
  }

  @Override
  public void delete(BlobKind kind, long id) {
    checkDirectoryUnchanged();
    try {
      getShards(kind).get(Shard.getIndex(id)).delete(id).forEach(cache::remove);
      if (kind == BlobKind.BLOB_KIND_TILE) {
        deleteQuarantinedFiles(new BlobKey(kind, id, 0));
      }
    } catch (IOException failure) {
      throw convert("delete blob " + Long.toHexString(id), failure);
    }
  }

  @Override
  public Page list(BlobKind kind, int position) {
    List<BlobKey> keys = new ArrayList<>();
    int index = position;
    try {
      for (; index < Shard.COUNT && keys.size() < PAGE_SIZE; index++) {
        getShards(kind).get(index).list(keys);
        checkDirectoryUnchanged();
      }
    } catch (IOException failure) {
      throw convert("list blobs", failure);
    }
    return new Page(keys, index < Shard.COUNT ? index : 0);
  }

  @Override
  public long getFreeBytes() {
    return Math.max(0, getRemainingBytes());
  }

  @Override
  public void setRewriteReserveBytes(long reserveBytes) {
    rewriteReserveBytes = reserveBytes;
  }

  @Override
  public long getRewriteBytes() {
    return isFileCreationFailing ? 0 : Math.max(0, getRemainingBytes() + rewriteReserveBytes);
  }

  @Override
  public long getEvictableBytes() {
    return Math.max(0, resultBytes.get() + Math.min(0, getRemainingBytes()));
  }

  @Override
  public void evictPacks(long length) {
    if (length <= getFreeBytes() || length > getFreeBytes() + getEvictableBytes()) {
      return;
    }
    LOG.warn("deleting slice packs to make room for the repair of a tile of {} bytes", length);
    int position = 0;
    do {
      Page page = list(BlobKind.BLOB_KIND_RESULT, position);
      page.keys().stream().takeWhile(_ -> length > getFreeBytes()).forEach(this::quarantine);
      position = page.nextPosition();
    } while (position != 0 && length > getFreeBytes());
  }

  @Override
  public long getTileReserveBytes() {
    return (getFreeBytes() + draftBytes.get() + Math.max(0, resultBytes.get()))
        / TILE_RESERVE_DIVISOR;
  }

  @Override
  public long getStoredBytes() {
    return Math.max(0, tileBytes.get() + resultBytes.get());
  }

  @Override
  public void probeReads() {
    try {
      maintenanceFiles.probeReads();
    } catch (IOException failure) {
      throw convert("read the probe file", failure);
    }
  }

  @Override
  public void probeWritesAndListings() {
    checkDirectoryUnchanged();
    try {
      for (Shard shard : tileShards) {
        shard.probeListing();
      }
      probeFileCreation();
      maintenanceFiles.probeWrites(/* isDurable= */ true);
    } catch (IOException failure) {
      throw convert("list tiles, create a draft or write the probe file", failure);
    }
    probeLastTileRange();
    runningReads.awaitProgress();
  }

  @Override
  public void probeBufferedWrites() {
    try {
      maintenanceFiles.probeWrites(/* isDurable= */ false);
    } catch (IOException failure) {
      throw convert("write the probe file", failure);
    }
  }

  @Override
  public ScrubProgress loadScrubProgress(long nowSeconds) {
    return maintenanceFiles.loadScrubProgress(nowSeconds);
  }

  @Override
  public void saveScrubProgress(ScrubProgress progress) {
    maintenanceFiles.saveScrubProgress(progress);
  }

  @Override
  public void close() {
    cache.clear();
  }

  /** The leader attributes listings, replicas and deletions to the disk of the registration. */
  private void checkDirectoryUnchanged() {
    if (lockFileKey != null && !lockFileKey.equals(readLockFileKey())) {
      throw new KelvinException(
          ErrorCode.UNAVAILABLE,
          "the lock file of %s has been replaced or removed since the node's start, as by a mount or an unmount, so it lists, writes and deletes nothing; restart the node"
              .formatted(directory));
    }
  }

  /** Returns the device and inode of the directory's lock file, or null if it has none. */
  private @Nullable Object readLockFileKey() {
    try {
      return Files.readAttributes(
              directory.resolve(DataDirectory.LOCK_FILE_NAME), BasicFileAttributes.class)
          .fileKey();
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException failure) {
      throw convert("read the attributes of the lock file", failure);
    }
  }

  /** Takes a blob out of the store, whatever its condition. Only a tile's file is kept. */
  void quarantine(BlobKey key) {
    try {
      if (key.isTile()) {
        quarantine.addTile(getShard(key), key);
      } else {
        getShard(key).deletePart(key);
      }
    } catch (NoSuchFileException _) {
      // The blob has been deleted.
    } catch (IOException failure) {
      throw convert("quarantine " + key, failure);
    } finally {
      cache.remove(key);
    }
  }

  /** For a file system without direct I/O. */
  private @Nullable ByteBuffer readAfterEviction(Path path, Range range) {
    try (FileChannel channel = FileChannel.open(path)) {
      PageCache.evictFile(channel);
    } catch (IOException _) {
      return null;
    }
    return BlobStore.super.readUncached(range, DiskMeter.NONE);
  }

  private Path createDraftPath() {
    return draftDirectory.resolve("draft-" + draftCount.incrementAndGet());
  }

  private void probeFileCreation() throws IOException {
    try {
      Files.delete(Files.createFile(createDraftPath()));
      isFileCreationFailing = false;
    } catch (IOException failure) {
      isFileCreationFailing = isDiskFull(failure);
      throw failure;
    }
  }

  private void probeLastTileRange() {
    Range range = lastTileRange;
    if (range == null) {
      return;
    }
    try (FileChannel channel = FileChannel.open(getShard(range.key()).getPath(range.key()))) {
      channel.read(ByteBuffer.allocate(1), BlobFile.HEADER_LENGTH + range.offset());
    } catch (IOException | IllegalArgumentException _) {
      // Only a hang matters here. An error concerns one tile, whose verification reports it.
    }
  }

  /** Returns a negative number if a limit is exceeded. */
  private long getRemainingBytes() {
    if (isFileCreationFailing) {
      // Neither free nor evictable bytes are of use.
      return -Math.max(0, resultBytes.get());
    }
    long diskBytes = directory.toFile().getUsableSpace() - limits.minFreeDiskBytes();
    long quotaBytes = limits.maxStoredBytes() - getStoredBytes();
    return Math.min(diskBytes, quotaBytes) - draftBytes.get() - rewriteReserveBytes;
  }

  /** Returns {@code condition}, once reads no longer use a file that it has outdated. */
  private Condition applyCondition(BlobKey key, Condition condition) {
    if (condition != Condition.INTACT) {
      cache.remove(key);
    } else if (key.isTile() && hasPartialFile(key)) {
      deleteSupersededPartialFile(key);
    }
    return condition;
  }

  private Condition verifyFile(Path path, BlobKey key) {
    try (Verification verification = new FileVerification(path, key, pool, runningReads, false)) {
      Condition condition = null;
      while (condition == null) {
        condition = verification.verifyNextPiece(DiskMeter.NONE);
      }
      return condition;
    }
  }

  /** A faulty cable or controller can have returned wrong bytes for an intact file. */
  private void restoreQuarantinedTiles() {
    for (BlobKey key : listQuarantinedTiles()) {
      Path path = quarantine.getPath(key.id());
      if (verifyFile(path, key) == Condition.INTACT && verify(key) != Condition.INTACT) {
        try {
          getShard(key).add(key, path);
          getShard(key).sync();
          LOG.info("{} is intact, and has been restored from quarantine", key);
        } catch (IOException failure) {
          LOG.warn("cannot restore {} from quarantine: {}", key, failure.toString());
        }
      }
    }
  }

  /** The leader has the file deleted later if this fails. */
  private void deleteSupersededFile(BlobKey key) {
    try {
      if (deleteQuarantinedFiles(key)) {
        LOG.info("deleted the quarantined file of {}, which an intact copy has replaced", key);
      }
    } catch (IOException failure) {
      LOG.warn("cannot delete the quarantined file of {}: {}", key, failure.toString());
    }
  }

  /** Reads would prefer the partial file, which has outlasted an I/O error or a crash. */
  private void deleteSupersededPartialFile(BlobKey key) {
    try {
      getShard(key).sync();
      Files.deleteIfExists(quarantine.getPartialPath(key.id()));
      cache.remove(key);
    } catch (IOException failure) {
      LOG.warn("cannot delete the partial file of {}: {}", key, failure.toString());
    }
  }

  private boolean deleteQuarantinedFiles(BlobKey key) throws IOException {
    boolean hasDeleted = quarantine.deleteTile(key.id());
    if (hasDeleted) {
      cache.remove(key);
    }
    return hasDeleted;
  }

  private static long getContentLength(Path path) {
    try {
      return Math.max(0, Files.size(path) - BlobFile.HEADER_LENGTH);
    } catch (IOException _) {
      return UNKNOWN_LENGTH;
    }
  }

  private FileRanges openFiles(List<Range> ranges, DiskMeter meter) {
    recordLastRange(ranges);
    FileRanges files = new FileRanges(ranges, pool);
    try {
      for (int index = 0; index < ranges.size(); ) {
        index = files.addFile(index, acquire(ranges.get(index), meter));
      }
    } catch (RuntimeException failure) {
      files.close();
      throw failure;
    }
    return files;
  }

  private void recordLastRange(List<Range> ranges) {
    if (!ranges.isEmpty() && ranges.getFirst().key().isTile()) {
      lastTileRange = ranges.getFirst();
    }
  }

  private boolean isEvicted(Range range) {
    OpenFileCache.Entry entry = cache.acquire(range.key());
    if (entry == null) {
      return false;
    }
    boolean isCached = entry.file().isCached(BlobFile.HEADER_LENGTH + range.offset(), 1);
    entry.file().releaseWithoutBlocking();
    return !isCached;
  }

  /** Returns the open file of {@code firstRange}, which the caller releases. */
  private OpenFileCache.@Nullable Entry acquire(Range firstRange, DiskMeter meter) {
    BlobKey key = firstRange.key();
    OpenFileCache.Entry entry = cache.acquire(key);
    if (entry != null) {
      if (!entry.file().isTruncated(entry.info().length(), System.nanoTime())) {
        return entry;
      }
      entry.file().release();
    }
    // A tile's index follows the header.
    int prefixLength =
        firstRange.offset() > 0
            ? 0
            : Math.clamp(
                BlobFile.HEADER_LENGTH + firstRange.offset() + firstRange.length(),
                0,
                Extent.MAX_READ_LENGTH);
    long version = cache.getVersion(key);
    entry = openServedFile(key, prefixLength, meter);
    if (entry == null) {
      cache.remove(key);
    } else {
      cache.put(key, entry, version);
    }
    return entry;
  }

  /** A stored file beside a partial one has I/O errors, which the partial one lacks. */
  private OpenFileCache.@Nullable Entry openServedFile(
      BlobKey key, int prefixLength, DiskMeter meter) {
    OpenFileCache.Entry entry =
        key.isTile() && hasPartialFile(key)
            ? null
            : open(getShard(key).getPath(key), key, prefixLength, meter);
    return entry == null && key.isTile()
        ? open(quarantine.getServedPath(key.id()), key, prefixLength, meter)
        : entry;
  }

  /** Returns null if the file is absent, unreadable or invalid; the caller releases the file. */
  private OpenFileCache.@Nullable Entry open(
      Path path, BlobKey key, int prefixLength, DiskMeter meter) {
    BlobFile file;
    try {
      FileChannel channel = FileChannel.open(path);
      if (key.isTile()) {
        PageCache.disableReadAhead(channel);
      }
      file = new BlobFile(path, channel);
    } catch (IOException _) {
      return null;
    }
    try {
      Info info = file.readHeader(key, prefixLength, meter);
      if (info != null) {
        return new OpenFileCache.Entry(file, info);
      }
    } catch (IOException _) {
      // A verification tells an I/O error from corruption.
    }
    file.release();
    return null;
  }

  private Shard getShard(BlobKey key) {
    return getShards(key.kind()).get(Shard.getIndex(key.id()));
  }

  private List<Shard> getShards(BlobKind kind) {
    return kind == BlobKind.BLOB_KIND_TILE ? tileShards : resultShards;
  }

  private List<Shard> createShards(String name, BlobKind kind, AtomicLong storedBytes)
      throws IOException {
    Path kindDirectory = Files.createDirectories(directory.resolve(name));
    List<Shard> shards = new ArrayList<>();
    for (int index = 0; index < Shard.COUNT; index++) {
      shards.add(new Shard(kindDirectory, kind, index, storedBytes));
    }
    return shards;
  }

  private static boolean isDiskFull(IOException failure) {
    String reason = failure.toString();
    return reason.contains("No space left") || reason.contains("quota exceeded");
  }

  private KelvinException convert(String action, IOException failure) {
    String reason = failure.toString();
    boolean isFull = isDiskFull(failure);
    return new KelvinException(
        isFull ? ErrorCode.DISK_FULL : ErrorCode.UNAVAILABLE,
        "cannot " + action + " in " + directory + ": " + (isFull ? "the disk is full" : reason),
        failure);
  }

  private final class FileDraft implements Draft {
    private final Path path;
    private final long length;
    private final BlobFile file;
    private boolean isClosed;

    FileDraft(Path path, long length) throws IOException {
      this.path = path;
      this.length = length;
      file =
          new BlobFile(
              path,
              FileChannel.open(
                  path,
                  StandardOpenOption.CREATE_NEW,
                  StandardOpenOption.READ,
                  StandardOpenOption.WRITE));
    }

    @Override
    public void write(long offset, ByteBuffer bytes) {
      try {
        file.write(offset, bytes);
      } catch (IOException failure) {
        throw convert("write a blob", failure);
      }
    }

    @Override
    public ByteBuffer mapZeroedBytes(Arena arena) {
      try {
        return file.mapZeroedBytes(length, arena);
      } catch (IOException failure) {
        throw convert("map a scratch file", failure);
      }
    }

    @Override
    public synchronized Payload read(long offset, int count) {
      if (isClosed) {
        throw new KelvinException(ErrorCode.CANCELLED, "the draft is closed");
      }
      file.retain();
      return new FilePayload(List.of(file.getRange(offset, count)), pool, file::release);
    }

    @Override
    public void publish(BlobKey key, int checksum, boolean isDurable) {
      Shard shard = getShard(key);
      try {
        file.writeHeader(key, new Info(length, checksum));
        if (isDurable) {
          file.sync();
        }
        synchronized (shard.getReplacementLock()) {
          shard.add(key, path);
        }
        cache.remove(key);
        if (isDurable) {
          syncEntry(shard, key);
        }
        if (isDurable && key.isTile()) {
          deleteSupersededFile(key);
        }
      } catch (IOException failure) {
        throw convert("store " + key, failure);
      }
    }

    @Override
    public void publishPartial(BlobKey key, ByteBuffer header) {
      // Unlike a replica, it frees no damaged file, whose space its draft can have counted.
      if (getRemainingBytes() < 0 && !hasPartialFile(key)) {
        throw new KelvinException(
            ErrorCode.DISK_FULL,
            "the disk of %s has no room for a partial file of %s".formatted(directory, key));
      }
      try {
        file.write(BlobHeader.OFFSET, header);
        file.extendContent(length);
        file.sync();
        synchronized (getShard(key).getReplacementLock()) {
          if (verify(key) != Condition.INTACT) {
            quarantine.addPartialTile(key.id(), path);
            cache.remove(key);
          }
        }
      } catch (IOException failure) {
        throw convert("store the partial file of " + key, failure);
      }
    }

    private void syncEntry(Shard shard, BlobKey key) throws IOException {
      try {
        if (!key.isTile()) {
          DataDirectory.sync(shard.getPath(key).resolveSibling(""));
        }
        shard.sync();
      } catch (IOException failure) {
        // A retry that found the blob in place would acknowledge it as durable.
        quarantine(key);
        throw failure;
      }
    }

    @Override
    public synchronized void close() {
      if (!isClosed) {
        isClosed = true;
        draftBytes.addAndGet(-length);
        file.release();
        // After a publish there is no such file; after a failure, the next start removes it.
        boolean _ = path.toFile().delete();
      }
    }
  }
}
