package io.kelvin.compute;

import io.kelvin.cluster.DataUrls;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.PackReplacement;
import io.kelvin.storage.BlobKey;
import io.kelvin.storage.BlobService;
import io.kelvin.storage.BlobStore;
import io.kelvin.transport.ByteBudget;
import io.kelvin.transport.Failures;
import io.kelvin.transport.Payload;
import io.kelvin.transport.PayloadSource;
import io.kelvin.transport.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;

/** Serves slice packs and their Zarr chunks. It sends only bytes whose checksum it has verified. */
public final class ResultDownloader {
  private static final int MAX_RECOVERING_READ_COUNT = 256;

  private final BlobService blobs;
  private final PackCopies.Environment environment;
  private final ByteBudget budget;
  private final ResponseSpool spool;

  /** Creates a downloader whose relayed bytes take at most about {@code memoryBytes}. */
  public ResultDownloader(BlobService blobs, String ownAddress, long memoryBytes) {
    this.blobs = blobs;
    environment =
        new PackCopies.Environment(
            blobs.getContext(),
            ownAddress,
            new ConcurrentHashMap<>(),
            new Semaphore(MAX_RECOVERING_READ_COUNT));
    budget = new ByteBudget(memoryBytes / 2);
    spool = new ResponseSpool(blobs.getContext(), memoryBytes / 2);
  }

  /** Returns the whole pack: from this node's disk if it is intact there, else from a copy. */
  public CompletableFuture<HttpResponse> downloadPack(DataUrls.Download download) {
    return blobs
        .verify(BlobKey.of(download.blob()))
        .thenCompose(isIntact -> sendLocalPack(download.blob(), isIntact))
        .exceptionallyCompose(_ -> relayPack(download));
  }

  /** Sends the index from memory, so that the client's checksums fail if the file changes later. */
  private CompletableFuture<HttpResponse> sendLocalPack(BlobId blob, boolean isIntact) {
    if (!isIntact) {
      throw new KelvinException(ErrorCode.UNAVAILABLE, "this node has no intact copy");
    }
    PackCopies.Source file =
        (offset, length) ->
            CompletableFuture.completedFuture(
                readLocalRange(new BlobStore.Range(BlobKey.of(blob), offset, length)));
    return PackReader.readIndex(file, blob)
        .thenApply(
            index -> {
              int indexLength = index.bytes().remaining();
              AtomicBoolean isSent = new AtomicBoolean();
              return streamPack(
                  index,
                  () ->
                      isSent.getAndSet(true)
                          ? CompletableFuture.completedFuture(Payload.EMPTY)
                          : Failures.capture(
                              () ->
                                  file.read(
                                      indexLength, (int) index.getPackLength() - indexLength)));
            });
  }

  private Payload readLocalRange(BlobStore.Range range) {
    Payload bytes = blobs.getContext().store().read(List.of(range), _ -> {});
    if (bytes.getLength() != range.length()) {
      bytes.close();
      throw new KelvinException(ErrorCode.UNAVAILABLE, "this node has lost " + range.key());
    }
    return bytes;
  }

  /** Returns one chunk. NOT_FOUND means that a verified index lacks it, so its cells are empty. */
  public CompletableFuture<HttpResponse> downloadChunk(DataUrls.Download download, String zarrKey) {
    PackCopies copies = new PackCopies(environment, download.blob(), download.sourceAddresses());
    return readChunk(new PackReader(copies, budget), zarrKey)
        .exceptionallyCompose(
            failure -> {
              PackReplacement replacement = copies.getReplacement();
              return replacement == null
                  ? CompletableFuture.failedFuture(failure)
                  : searchPacks(replacement.getPacksList(), zarrKey);
            });
  }

  /** Prepares a response of {@link #downloadChunk} for a client that may be slow to read it. */
  CompletableFuture<HttpResponse> spoolResponse(HttpResponse response) {
    return spool
        .spoolPayload(response.body())
        .thenApply(
            body ->
                new HttpResponse(
                    response.status(), response.headers(), response.contentLength(), body, null));
  }

  /** Returns the chunk from the first of {@code packs} that has it. */
  private CompletableFuture<HttpResponse> searchPacks(
      List<PackReplacement.Pack> packs, String zarrKey) {
    CompletableFuture<HttpResponse> response =
        CompletableFuture.failedFuture(createEmptyChunkError(zarrKey));
    for (PackReplacement.Pack pack : packs) {
      response =
          response.exceptionallyCompose(
              failure ->
                  KelvinException.from(failure).getCode() == ErrorCode.NOT_FOUND
                      ? readChunk(createReader(pack.getBlob(), pack.getAddressesList()), zarrKey)
                      : CompletableFuture.failedFuture(failure));
    }
    return response;
  }

  private static KelvinException createEmptyChunkError(String zarrKey) {
    return new KelvinException(
        ErrorCode.NOT_FOUND, "the chunk " + Json.describe(zarrKey) + " is empty");
  }

  private static CompletableFuture<HttpResponse> readChunk(PackReader reader, String zarrKey) {
    return reader
        .readIndex()
        .thenApply(
            index ->
                index
                    .contents()
                    .findEntry(zarrKey)
                    .orElseThrow(() -> createEmptyChunkError(zarrKey)))
        .thenCompose(entry -> reader.readValues(List.of(entry)))
        .thenApply(value -> HttpResponse.payload(HttpResponse.BINARY_TYPE, value));
  }

  private CompletableFuture<HttpResponse> relayPack(DataUrls.Download download) {
    PackReader reader = createReader(download);
    return reader
        .readIndex()
        .thenApply(
            index -> {
              PayloadSource values = reader.streamValues(index);
              return streamPack(index, () -> values.read().thenCompose(spool::spoolPayload));
            });
  }

  private static HttpResponse streamPack(PackReader.Index index, PayloadSource values) {
    return HttpResponse.stream(
        HttpResponse.BINARY_TYPE, index.getPackLength(), Payload.wrap(index.bytes()), values);
  }

  private PackReader createReader(DataUrls.Download download) {
    return createReader(download.blob(), download.sourceAddresses());
  }

  PackReader createReader(BlobId blob, List<String> sourceAddresses) {
    return new PackReader(new PackCopies(environment, blob, sourceAddresses), budget);
  }
}
