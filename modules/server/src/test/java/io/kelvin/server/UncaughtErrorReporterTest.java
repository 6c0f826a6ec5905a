package io.kelvin.server;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.protobuf.MessageLite;
import io.kelvin.protocol.Leader;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.transport.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class UncaughtErrorReporterTest implements Leader {
  private final List<String> methodNames = new ArrayList<>();

  @Test
  void reportsOnlyErrorsThatAQueryMayHaveCaused() {
    UncaughtErrorReporter reporter = new UncaughtErrorReporter(this, NodeInfo.getDefaultInstance());
    reporter.reportError("disk-0", new StackOverflowError());
    reporter.reportError("worker-0", new InternalError());
    reporter.reportError("worker-0", new StackOverflowError());
    reporter.reportError("bulk-io-3-1", new OutOfMemoryError());
    assertEquals(List.of("report_uncaught_error", "report_out_of_memory"), methodNames);
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      Method<Q, R> method, Q request, long timeoutMillis) {
    methodNames.add(method.name());
    return CompletableFuture.failedFuture(new IllegalStateException("no coordinator leads"));
  }
}
