package io.kelvin.coordinator.http;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.FilePayload;
import io.kelvin.transport.http.HttpResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResponseBudgetTest {
  private static final int MIB = 1 << 20;

  @TempDir private Path directory;

  @Test
  void unreadResponsesKeepOutOnlyLargeOnesUntilTheyAreClosed() {
    ResponseBudget budget = createBudget(directory.resolve("absent"), 1L << 40, Runnable::run);
    HttpResponse first = chargeBytes(budget, 2 * MIB);
    assertRefusal(budget, 2 * MIB);
    chargeBytes(budget, MIB).body().close();
    first.body().close();
    assertEquals(8 * MIB, chargeBytes(budget, 8 * MIB).getBodyBytes().length);
    assertEquals(1_000, chargeBytes(budget, 1_000).getBodyBytes().length);
  }

  @Test
  void responsesBeyondTheBudgetWaitInFilesUpToHalfOfTheFreeDiskSpace() throws IOException {
    ResponseBudget budget = createBudget(directory, 7 * MIB, Runnable::run);
    chargeBytes(budget, 5 * MIB);
    byte[] bytes = new byte[2 * MIB + 1];
    new Random(1).nextBytes(bytes);
    HttpResponse first = budget.chargeResponse(createResponse(bytes)).join();
    HttpResponse second = chargeBytes(budget, 2 * MIB);
    assertInstanceOf(FilePayload.class, first.body());
    assertArrayEquals(bytes, first.getBodyBytes());
    assertRefusal(budget, 2 * MIB);
    first.body().close();
    chargeBytes(budget, 2 * MIB).body().close();
    second.body().close();
    try (Stream<Path> paths = Files.list(directory)) {
      assertEquals(List.of(), paths.toList());
    }
  }

  @Test
  void callerWritesTheResponsesThatExceedTheQueueOfABusyWorker() {
    List<Runnable> queuedWrites = new ArrayList<>();
    ResponseBudget budget = createBudget(directory, 1L << 40, queuedWrites::add);
    chargeBytes(budget, 5 * MIB);
    CompletableFuture<HttpResponse> queued = budget.chargeResponse(createResponse(new byte[MIB]));
    assertFalse(queued.isDone());
    chargeBytes(budget, MIB).body().close();
    assertEquals(1, queuedWrites.size());
    queuedWrites.getFirst().run();
    queued.join().body().close();
  }

  private static ResponseBudget createBudget(Path directory, long freeDiskBytes, Executor worker) {
    return new ResponseBudget(
        5 * MIB, new ResponseFiles(directory, () -> freeDiskBytes, worker, MIB));
  }

  private static void assertRefusal(ResponseBudget budget, int length) {
    Throwable failure = assertThrows(CompletionException.class, () -> chargeBytes(budget, length));
    assertEquals(ErrorCode.UNAVAILABLE, KelvinException.from(failure).getCode());
  }

  private static HttpResponse chargeBytes(ResponseBudget budget, int length) {
    return budget.chargeResponse(createResponse(new byte[length])).join();
  }

  private static HttpResponse createResponse(byte[] bytes) {
    return HttpResponse.bytes(200, HttpResponse.BINARY_TYPE, bytes);
  }
}
