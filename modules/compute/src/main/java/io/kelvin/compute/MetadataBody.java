package io.kelvin.compute;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.core.TileMetadata;
import io.kelvin.protocol.proto.UploadMetadata;
import io.kelvin.transport.Payload;
import io.kelvin.transport.PayloadSource;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A body that starts with the JSON of a {@link TileMetadata}; reads yield the rest. */
final class MetadataBody implements PayloadSource {
  private final PayloadSource body;
  private final int metadataLength;
  private final Executor executor;
  private volatile @Nullable Payload remainder;

  MetadataBody(PayloadSource body, int metadataLength, Executor executor) {
    this.body = body;
    this.metadataLength = metadataLength;
    this.executor = executor;
  }

  /** Must complete before the first {@link #read}. */
  CompletableFuture<UploadMetadata> readMetadata() {
    return metadataLength == 0
        ? CompletableFuture.completedFuture(UploadMetadata.getDefaultInstance())
        : fillBuffer(new byte[metadataLength], 0);
  }

  @Override
  public CompletableFuture<Payload> read() {
    Payload first = remainder;
    remainder = null;
    return first == null ? body.read() : CompletableFuture.completedFuture(first);
  }

  @Override
  public void close() {
    body.close();
  }

  private CompletableFuture<UploadMetadata> fillBuffer(byte[] json, int offset) {
    return body.read()
        .thenComposeAsync(
            piece -> {
              int count = Math.min(json.length - offset, piece.getLength());
              try (piece) {
                ByteBuffer bytes = piece.getBuffer();
                if (!bytes.hasRemaining()) {
                  throw new KelvinException(
                      ErrorCode.INVALID_INPUT,
                      "the body ends before its metadata_length of " + metadataLength + " bytes");
                }
                if (bytes.get(json, offset, count).hasRemaining()) {
                  remainder =
                      Payload.wrap(ByteBuffer.allocate(bytes.remaining()).put(bytes).flip());
                }
              }
              return offset + count < json.length
                  ? fillBuffer(json, offset + count)
                  : CompletableFuture.completedFuture(parseMetadata(Json.parseObject(json)));
            },
            executor);
  }

  private static UploadMetadata parseMetadata(Map<String, Object> json) {
    UploadMetadata.Builder metadata =
        UploadMetadata.newBuilder()
            .addAllAuxiliaryNames(getStrings(json, "auxiliary_names"))
            .addAllRelabelledNames(getStrings(json, "relabelled_names"))
            .setSource(Json.getString(json, "source", ""));
    if (metadata.getSource().length() > TileMetadata.MAX_SOURCE_LENGTH) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "source has more than " + TileMetadata.MAX_SOURCE_LENGTH + " characters");
    }
    new TreeMap<>(Json.getObject(json, "sources"))
        .forEach(
            (name, source) ->
                metadata.addSourcesBuilder().setName(name).setSource(Json.asString(source, name)));
    new TreeMap<>(Json.getObject(json, "coordinate_hashes"))
        .forEach(
            (name, hash) ->
                metadata
                    .addCoordinatesBuilder()
                    .setName(name)
                    .setHash(parseHash(Json.asString(hash, name))));
    if (json.containsKey("declarations")) {
      new TreeMap<>(Json.getObject(json, "declarations"))
          .forEach(
              (name, values) ->
                  new TreeMap<>(Json.asObject(values, name))
                      .forEach(
                          (key, value) ->
                              metadata
                                  .addDeclarationsBuilder()
                                  .setName(name)
                                  .setKey(key)
                                  .setValue(Json.asString(value, key))));
    }
    if (json.containsKey("sample")) {
      metadata.mergeFrom(parseSample(Json.getObject(json, "sample")));
    }
    return metadata.build();
  }

  private static UploadMetadata parseSample(Map<String, Object> json) {
    UploadMetadata.Builder sample = UploadMetadata.newBuilder();
    Json.getList(json, "degrees")
        .forEach(value -> sample.addSampleDegrees((float) Json.asDouble(value, "degrees")));
    return sample
        .setLayoutHash((int) Json.getLong(json, "layout_hash"))
        .setToleranceDegrees((float) Json.getDouble(json, "tolerance_degrees"))
        .build();
  }

  private static List<String> getStrings(Map<String, Object> json, String key) {
    return Json.getList(json, key).stream().map(value -> Json.asString(value, key)).toList();
  }

  private static long parseHash(String text) {
    if (!text.matches("[0-9a-f]{1,16}")) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "coordinate_hashes must have 1 to 16 hexadecimal digits, got " + Json.describe(text));
    }
    return Long.parseUnsignedLong(text, 16);
  }
}
