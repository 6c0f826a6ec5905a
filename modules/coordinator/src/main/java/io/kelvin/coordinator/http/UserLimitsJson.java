package io.kelvin.coordinator.http;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.UserLimits;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The JSON form of a user's own limits. An absent key stands for the cluster's default. */
final class UserLimitsJson {
  private static final String MAX_QUERIES = "max_queries";
  private static final String MAX_RUNNING_QUERIES = "max_running_queries";
  private static final String MAX_QUERY_SECONDS = "max_query_seconds";

  private UserLimitsJson() {}

  static UserLimits parseLimits(Map<String, Object> body) {
    UserLimits.Builder limits = UserLimits.newBuilder();
    for (String key : body.keySet()) {
      switch (key) {
        case MAX_QUERIES -> limits.setMaxQueries(parseLimit(body, key));
        case MAX_RUNNING_QUERIES -> limits.setMaxRunningQueries(parseLimit(body, key));
        case MAX_QUERY_SECONDS -> limits.setMaxQuerySeconds(parseLimit(body, key));
        default ->
            throw new KelvinException(
                ErrorCode.INVALID_INPUT,
                "the keys of the body must be among %s, got %s"
                    .formatted(
                        List.of(MAX_QUERIES, MAX_RUNNING_QUERIES, MAX_QUERY_SECONDS),
                        Json.describe(key)));
      }
    }
    return limits.build();
  }

  static Map<String, Object> describeLimits(UserLimits limits) {
    Map<String, Object> description = new LinkedHashMap<>();
    if (limits.hasMaxQueries()) {
      description.put(MAX_QUERIES, limits.getMaxQueries());
    }
    if (limits.hasMaxRunningQueries()) {
      description.put(MAX_RUNNING_QUERIES, limits.getMaxRunningQueries());
    }
    if (limits.hasMaxQuerySeconds()) {
      description.put(MAX_QUERY_SECONDS, limits.getMaxQuerySeconds());
    }
    return description;
  }

  private static int parseLimit(Map<String, Object> body, String key) {
    long value = Json.getLong(body, key);
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "%s must be from 0, for no limit, to %d, got %d"
              .formatted(key, Integer.MAX_VALUE, value));
    }
    return (int) value;
  }
}
