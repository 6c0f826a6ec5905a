package io.kelvin.coordinator.http;

import io.kelvin.coordinator.leader.Coordinator;
import io.kelvin.transport.http.HttpResponse;
import io.kelvin.transport.http.HttpRouter;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Prometheus metrics. Each coordinator serves them itself, also when there is no leader, so it
 * checks the token against its own copy of the catalog. The leader adds the cluster's metrics.
 */
final class MetricsRoute {
  /** Created at the first scrape, because the JVM's management classes are slow to load. */
  private static final class ProcessRegistry {
    static final PrometheusRegistry INSTANCE = new PrometheusRegistry();

    static {
      JvmMemoryMetrics.builder().register(INSTANCE);
      JvmGarbageCollectorMetrics.builder().register(INSTANCE);
      ProcessMetrics.builder().register(INSTANCE);
    }
  }

  private MetricsRoute() {}

  static void addTo(
      HttpRouter localRouter,
      Coordinator coordinator,
      Authenticator authenticator,
      Executor worker) {
    localRouter.add(
        "GET",
        "/metrics",
        request ->
            CompletableFuture.supplyAsync(
                    () -> {
                      authenticator.authenticateClient(request);
                      return ClusterMetrics.takeSnapshots(coordinator);
                    },
                    coordinator.getEnvironment().loop())
                .thenCompose(snapshots -> snapshots)
                .thenApplyAsync(MetricsRoute::createResponse, worker));
  }

  private static HttpResponse createResponse(List<MetricSnapshot> clusterSnapshots) {
    List<MetricSnapshot> snapshots = new ArrayList<>(clusterSnapshots);
    ProcessRegistry.INSTANCE.scrape().forEach(snapshots::add);
    PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      writer.write(text, new MetricSnapshots(snapshots));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return HttpResponse.bytes(200, writer.getContentType(), text.toByteArray());
  }
}
