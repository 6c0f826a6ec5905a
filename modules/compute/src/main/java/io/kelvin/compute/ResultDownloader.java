package io.kelvin.compute;

import io.kelvin.cluster.DataUrls;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.storage.BlobContext;
import io.kelvin.storage.BlobKey;
import io.kelvin.storage.BlobService;
import io.kelvin.storage.BlobStore;
import io.kelvin.storage.RemoteBlob;
import io.kelvin.transport.ByteBudget;
import io.kelvin.transport.Payload;
import io.kelvin.transport.http.HttpResponse;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Serves slice packs and their Zarr chunks. It sends only bytes whose checksum it has verified. */
public final class ResultDownloader {
  private static final long SUSPICION_MILLIS = 20_000;

  private final BlobService blobs;
  private final BlobContext context;
  private final String ownAddress;
  private final ByteBudget budget;

  /**
   * Until when each node is read last, so that a silent one costs one timeout, not one per slice.
   */
  private final Map<String, Long> suspectedUntilMillis = new ConcurrentHashMap<>();

  /** Creates a downloader whose relayed bytes take at most about {@code memoryBytes}. */
  public ResultDownloader(BlobService blobs, String ownAddress, long memoryBytes) {
    this.blobs = blobs;
    this.ownAddress = ownAddress;
    context = blobs.getContext();
    budget = new ByteBudget(memoryBytes);
  }

  /** Returns the whole pack: from this node's disk if it is intact there, else from a copy. */
  public CompletableFuture<HttpResponse> downloadPack(DataUrls.Download download) {
    BlobKey key = BlobKey.of(download.blob());
    return blobs
        .verify(key)
        .exceptionally(_ -> false)
        .thenCompose(
            isIntact -> {
              BlobStore.Range range = new BlobStore.Range(key, 0, download.length());
              Payload pack =
                  isIntact ? context.store().read(List.of(range), _ -> {}) : Payload.EMPTY;
              if (pack.getLength() == download.length()) {
                return CompletableFuture.completedFuture(
                    HttpResponse.payload(HttpResponse.BINARY_TYPE, pack));
              }
              pack.close();
              return relayPack(download);
            });
  }

  /** Returns one chunk. NOT_FOUND means that a verified index lacks it, so its cells are empty. */
  public CompletableFuture<HttpResponse> downloadChunk(DataUrls.Download download, String zarrKey) {
    PackReader reader = createReader(download);
    return reader
        .readIndex()
        .thenApply(
            index ->
                index
                    .contents()
                    .findEntry(zarrKey)
                    .orElseThrow(
                        () ->
                            new KelvinException(
                                ErrorCode.NOT_FOUND,
                                "the chunk " + Json.describe(zarrKey) + " is empty")))
        .thenCompose(entry -> reader.readValues(List.of(entry)))
        .thenApply(value -> HttpResponse.payload(HttpResponse.BINARY_TYPE, value));
  }

  private CompletableFuture<HttpResponse> relayPack(DataUrls.Download download) {
    PackReader reader = createReader(download);
    return reader
        .readIndex()
        .thenCompose(
            index ->
                reader
                    .readIndexBytes(index)
                    .thenApply(
                        first ->
                            HttpResponse.stream(
                                HttpResponse.BINARY_TYPE,
                                download.length(),
                                first,
                                reader.streamValues(index))));
  }

  private PackReader createReader(DataUrls.Download download) {
    return createReader(download.blob(), download.sourceAddresses());
  }

  PackReader createReader(BlobId blob, List<String> sourceAddresses) {
    BlobKey key = BlobKey.of(blob);
    long nowMillis = context.loop().getMillis();
    suspectedUntilMillis.values().removeIf(millis -> millis <= nowMillis);
    Set<String> suspects = Set.copyOf(suspectedUntilMillis.keySet());
    List<RemoteBlob> copies =
        sourceAddresses.stream()
            .sorted(
                Comparator.<String, Boolean>comparing(suspects::contains)
                    .thenComparing(address -> !address.equals(ownAddress)))
            .map(address -> new RemoteBlob(context.transport(), address, key))
            .toList();
    return new PackReader(
        copies,
        budget,
        address ->
            suspectedUntilMillis.put(address, context.loop().getMillis() + SUSPICION_MILLIS));
  }
}
