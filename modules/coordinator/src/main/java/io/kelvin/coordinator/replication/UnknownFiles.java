package io.kelvin.coordinator.replication;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.replication.SegmentReader.FoundSegment;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.TileRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** One listing of the storage nodes' files that the catalog lacks, and what those files hold. */
final class UnknownFiles {
  /** Each reader holds one index. */
  static final int READER_COUNT = 4;

  /** The errors of a salvage that another attempt would have too. */
  private static final Set<ErrorCode> FINAL_SALVAGE_CODES =
      Set.of(ErrorCode.DATA_UNAVAILABLE, ErrorCode.CORRUPT_DATA, ErrorCode.DISK_FULL);

  /** No damage is known of the copies on {@code intactNodes}. */
  record StoredFile(long blobId, List<Node> intactNodes, List<Node> damagedNodes) {
    StoredFile(long blobId) {
      this(blobId, new ArrayList<>(), new ArrayList<>());
    }

    Stream<Node> streamNodes() {
      return Stream.concat(intactNodes.stream(), damagedNodes.stream()).distinct();
    }
  }

  sealed interface Identity {}

  record SegmentFile(FoundSegment segment) implements Identity {}

  record TileFile() implements Identity {}

  /** No copy has an intact index and description, and no salvage recovers them. */
  record UnreadableFile() implements Identity {}

  private final LeaderTerm term;
  private final BlobClient blobs;
  private final NavigableMap<Long, StoredFile> files = new TreeMap<>();
  private final Set<Long> damagedIds = new HashSet<>();
  private final Map<Node, BlobCopy> copiesByNode = new HashMap<>();

  UnknownFiles(LeaderTerm term, BlobClient blobs) {
    this.term = term;
    this.blobs = blobs;
  }

  /**
   * Adds the node's files. Once collection is enabled, it leaves out those that an upload or a
   * compaction can still commit.
   */
  CompletableFuture<Void> listNode(Node node) {
    copiesByNode.put(node, node.toCopy());
    return blobs.listBlobs(
        node.getInfo(),
        BlobKind.BLOB_KIND_TILE,
        page -> {
          damagedIds.addAll(page.getDamagedIdsList());
          selectFiles(page.getIdsList()).forEach(file -> file.intactNodes().add(node));
          selectFiles(page.getDamagedIdsList()).forEach(file -> file.damagedNodes().add(node));
          return CompletableFuture.completedFuture(null);
        });
  }

  private Stream<StoredFile> selectFiles(List<Long> blobIds) {
    Catalog catalog = term.getCatalog();
    return blobIds.stream()
        .filter(blobId -> catalog.findTile(blobId).isEmpty())
        .filter(
            blobId ->
                !catalog.isCollectionEnabled()
                    || catalog.isForeign(blobId)
                    || catalog.isDeletionDelayed(blobId)
                    || catalog.isCollectable(blobId)
                    || catalog.findTileByBlobId(blobId).isPresent())
        .map(blobId -> files.computeIfAbsent(blobId, StoredFile::new));
  }

  /** Returns the listed files, in order of blob id. */
  List<StoredFile> getFiles() {
    return List.copyOf(files.values());
  }

  /** Returns whether a listed node has a damaged file of any blob with this id. */
  boolean hasDamagedFile(long blobId) {
    return damagedIds.contains(blobId);
  }

  /** Returns the intact copies of a listed file, with the incarnations of the listing. */
  List<BlobCopy> getCopies(StoredFile file) {
    return file.intactNodes().stream()
        .map(node -> Objects.requireNonNull(copiesByNode.get(node)))
        .toList();
  }

  /**
   * Reads the file's description, after a salvage if no copy is intact, and updates the file's
   * nodes. Fails if a node that may have an intact copy does not answer.
   */
  CompletableFuture<Identity> identifyFile(StoredFile file) {
    return readIntactCopy(file, List.copyOf(file.intactNodes()));
  }

  private CompletableFuture<Identity> readIntactCopy(StoredFile file, List<Node> nodes) {
    if (nodes.isEmpty()) {
      return salvageFile(file);
    }
    Node node = nodes.getFirst();
    return readCopy(file, node)
        .exceptionallyCompose(
            failure -> {
              KelvinException error = KelvinException.from(failure);
              if (error.getCode() == ErrorCode.CORRUPT_DATA) {
                file.intactNodes().remove(node);
                file.damagedNodes().add(node);
              }
              if (nodes.size() == 1 && !file.intactNodes().isEmpty()) {
                throw error.getCode() == ErrorCode.CORRUPT_DATA
                    ? new KelvinException(
                        ErrorCode.UNAVAILABLE,
                        "node %s does not return its copy of blob %016x"
                            .formatted(file.intactNodes().getFirst().getId(), file.blobId()))
                    : error;
              }
              return readIntactCopy(file, nodes.subList(1, nodes.size()));
            });
  }

  private CompletableFuture<Identity> readCopy(StoredFile file, Node node) {
    return new SegmentReader(term)
        .readCopy(file.blobId(), node.getInfo())
        .thenApply(found -> found.<Identity>map(SegmentFile::new).orElseGet(TileFile::new));
  }

  private CompletableFuture<Identity> salvageFile(StoredFile file) {
    List<Node> sources =
        file.streamNodes().sorted(Comparator.comparing(Node::hasDiskFault)).toList();
    Node target = sources.getFirst();
    return blobs
        .salvageTile(TileRecord.newBuilder().setBlobId(file.blobId()).build(), sources, target)
        .handle(
            (response, failure) -> {
              if (failure == null && response.getLostBytes() == 0) {
                file.intactNodes().add(target);
                return readCopy(file, target);
              }
              if (failure != null
                  && !FINAL_SALVAGE_CODES.contains(KelvinException.from(failure).getCode())) {
                throw KelvinException.from(failure);
              }
              return readDamagedCopy(file, sources);
            })
        .thenCompose(identity -> identity);
  }

  /** A node serves a damaged file too, whose description can be intact. */
  private CompletableFuture<Identity> readDamagedCopy(StoredFile file, List<Node> nodes) {
    return nodes.isEmpty()
        ? CompletableFuture.completedFuture(new UnreadableFile())
        : readCopy(file, nodes.getFirst())
            .exceptionallyCompose(_ -> readDamagedCopy(file, nodes.subList(1, nodes.size())));
  }
}
