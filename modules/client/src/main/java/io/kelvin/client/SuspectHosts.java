package io.kelvin.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Hosts that failed a request recently, so that others are tried first. Thread-safe. */
final class SuspectHosts {
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final Map<String, Long> failureNanosByAuthority = new ConcurrentHashMap<>();

  void addFailure(String url) {
    failureNanosByAuthority.put(HttpCall.getAuthority(url), System.nanoTime());
  }

  boolean isSuspect(String url) {
    Long failureNanos = failureNanosByAuthority.get(HttpCall.getAuthority(url));
    return failureNanos != null && System.nanoTime() - failureNanos <= EXPIRY_NANOS;
  }

  /** Returns the URLs that are not suspect, or all of them if there are none. */
  List<String> filterUrls(List<String> urls) {
    if (failureNanosByAuthority.isEmpty()) {
      return urls;
    }
    List<String> healthyUrls = new ArrayList<>();
    for (String url : urls) {
      if (!isSuspect(url)) {
        healthyUrls.add(url);
      }
    }
    return healthyUrls.isEmpty() ? urls : healthyUrls;
  }
}
