package io.kelvin.client;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A query that the cluster has accepted. Thread-safe. */
public final class RemoteQuery {
  /** Also the delay before a paused coordinator is noticed, so it is short. */
  private static final int LONG_POLL_MILLIS = 500;

  static final long CANCEL_TIMEOUT_MILLIS = 3000;

  private final Coordinators coordinators;
  private final String id;
  private final String path;

  RemoteQuery(Coordinators coordinators, String id) {
    this.coordinators = coordinators;
    this.id = id;
    this.path = "/v1/queries/" + Coordinators.encode(id);
  }

  public String getId() {
    return id;
  }

  public Map<String, Object> getStatus() {
    return coordinators.getJson(path);
  }

  /** Like {@link #getStatus}, but makes one attempt, and returns nothing if it fails. */
  Optional<Map<String, Object>> tryGetStatus() {
    try {
      return Optional.of(
          coordinators.send(
              "GET", path, null, 0, coordinators.createRetry(0), HttpReply::readJson));
    } catch (KelvinException failure) {
      return Optional.empty();
    }
  }

  /** Cancels the query, or releases its result. */
  public Map<String, Object> cancel() {
    return coordinators.sendJson("DELETE", path, null);
  }

  /** Like {@link #cancel}, but gives up soon and returns whether it succeeded. */
  public boolean tryCancel() {
    return tryDelete(coordinators.createRetry(CANCEL_TIMEOUT_MILLIS));
  }

  /** Like {@link #tryCancel}, but with the whole retry timeout, which outlasts a restart. */
  public boolean tryRelease() {
    return tryDelete(coordinators.createRetry());
  }

  private boolean tryDelete(Retry retry) {
    try {
      coordinators.send("DELETE", path, null, 0, retry, HttpReply::readAllBytes);
      return true;
    } catch (KelvinException failure) {
      return false;
    }
  }

  Coordinators getCoordinators() {
    return coordinators;
  }

  /**
   * Returns the status and the slices that {@code cursor} has not seen, or all slices without one.
   */
  Map<String, Object> pollSlices(@Nullable String cursor) {
    String parameters = cursor == null ? "" : "&cursor=" + Coordinators.encode(cursor);
    return coordinators.send(
        "GET",
        path + "/slices?wait_millis=" + LONG_POLL_MILLIS + parameters,
        null,
        LONG_POLL_MILLIS,
        coordinators.createRetry(),
        HttpReply::readJson);
  }

  /** Returns the slice pack of the Zarr metadata and coordinates under the given plan. */
  byte[] fetchMetadata(String planHash) {
    return coordinators.send(
        "GET",
        path + "/metadata",
        null,
        0,
        coordinators.createRetry(),
        reply -> {
          String actualHash = reply.getHeader("kelvin-plan-hash");
          if (!planHash.equals(actualHash)) {
            throw new KelvinException(
                ErrorCode.FENCED,
                "expected the metadata of plan " + planHash + ", got that of " + actualHash);
          }
          return reply.readAllBytes();
        });
  }
}
