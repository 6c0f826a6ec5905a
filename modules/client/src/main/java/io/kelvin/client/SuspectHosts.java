package io.kelvin.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Compute nodes that failed a transfer recently, so that others are tried first. Thread-safe. */
final class SuspectHosts {
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final Map<String, Long> failureNanosByAuthority = new ConcurrentHashMap<>();

  void addFailure(String url) {
    failureNanosByAuthority.put(HttpSender.getAuthority(url), System.nanoTime());
  }

  /** Returns the URLs that are not suspect, or all of them if there are none. */
  List<String> filterUrls(List<String> urls) {
    if (failureNanosByAuthority.isEmpty()) {
      return urls;
    }
    List<String> healthyUrls = new ArrayList<>();
    for (String url : urls) {
      Long failureNanos = failureNanosByAuthority.get(HttpSender.getAuthority(url));
      if (failureNanos == null || System.nanoTime() - failureNanos > EXPIRY_NANOS) {
        healthyUrls.add(url);
      }
    }
    return healthyUrls.isEmpty() ? urls : healthyUrls;
  }
}
