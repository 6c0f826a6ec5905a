package io.kelvin.storage;

import com.google.protobuf.ByteString;
import io.kelvin.core.BucketDirectory;
import io.kelvin.core.BucketFilter;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.ReadBlobsResponse;
import io.kelvin.transport.Payload;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;

/** Serves the ranges of a READ_BLOBS request that have a {@link BucketFilter}. */
final class BucketReads {
  private BucketReads() {}

  /**
   * Returns the selected buckets of the first ranges of {@code source}, one for each filter, and
   * adds their lengths to {@code response}. The payload is from {@code allocator}, since the heap
   * is too small to hold the buckets until they are sent.
   */
  static Payload selectBuckets(
      OpenRanges source,
      List<ByteString> filters,
      IntFunction<Payload> allocator,
      ReadBlobsResponse.Builder response,
      IntConsumer onMissing) {
    BucketDirectory directory = new BucketDirectory();
    List<ByteBuffer> selections = new ArrayList<>();
    for (int index = 0; index < filters.size(); index++) {
      BucketFilter filter = BucketFilter.readFrom(filters.get(index).asReadOnlyByteBuffer());
      try (Payload stored = source.read(index, index + 1, _ -> {})) {
        if (stored.getLength() == 0) {
          onMissing.accept(index);
        } else {
          selections.add(directory.selectBuckets(stored.getBuffer(), filter));
          response.addSelectedLengths(selections.getLast().remaining());
        }
      } catch (KelvinException failure) {
        if (failure.getCode() != ErrorCode.CORRUPT_DATA) {
          throw failure;
        }
        onMissing.accept(index);
      }
    }
    Payload buckets = allocator.apply(selections.stream().mapToInt(ByteBuffer::remaining).sum());
    selections.forEach(buckets.getBuffer()::put);
    return buckets;
  }
}
