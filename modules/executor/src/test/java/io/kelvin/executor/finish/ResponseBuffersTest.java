package io.kelvin.executor.finish;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.Empty;
import io.kelvin.executor.partial.PartialTable;
import io.kelvin.executor.schedule.BufferPool;
import io.kelvin.fakes.FakeLoop;
import io.kelvin.transport.Envelope;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResponseBuffersTest {
  private final FakeLoop loop = new FakeLoop();
  private final ResponseBuffers buffers = new ResponseBuffers(new BufferPool(100), loop);

  @Test
  void encodesAResponseOnlyWhenAnEarlierOneIsSent() {
    List<CompletableFuture<Envelope<Empty>>> responses =
        Stream.generate(() -> requestResponse(40)).limit(200).toList();
    assertEquals(2, responses.stream().filter(CompletableFuture::isDone).count());

    responses.getFirst().join().payload().close();
    loop.runFor(1);

    assertEquals(3, responses.stream().filter(CompletableFuture::isDone).count());
  }

  @Test
  void callerThatDoesNotReadBlocksOthersOnlyUntilTheTimeout() {
    requestResponse(100);
    CompletableFuture<?> next = requestResponse(100);

    loop.runFor(ResponseBuffers.SEND_TIMEOUT_MILLIS - 1);
    assertFalse(next.isDone());
    loop.runFor(2);
    assertTrue(next.isDone());
  }

  @Test
  void failedEncodingFailsTheResponseAndFreesItsBytes() {
    CompletableFuture<?> failed =
        buffers.<Empty>createResponse(
            0,
            100,
            () -> {
              throw PartialTable.createReleasedError(0);
            });

    assertTrue(failed.isCompletedExceptionally());
    assertTrue(requestResponse(100).isDone());
  }

  private CompletableFuture<Envelope<Empty>> requestResponse(long byteCount) {
    return buffers.createResponse(
        0,
        byteCount,
        () -> CompletableFuture.completedFuture(Envelope.of(Empty.getDefaultInstance())));
  }
}
