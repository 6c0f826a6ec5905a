package io.kelvin.ingest.layout;

import io.kelvin.core.Json;
import io.kelvin.ingest.source.Failures;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Reads the optional members of a JSON object that may have only certain keys. */
final class JsonMembers {
  private final Map<String, Object> json;

  JsonMembers(Map<String, Object> json, String objectName, Set<String> keys) {
    for (String key : json.keySet()) {
      if (!keys.contains(key)) {
        throw Failures.createInvalid(
            "the %s has the unknown key %s; expected %s"
                .formatted(objectName, Json.describe(key), new TreeSet<>(keys)));
      }
    }
    this.json = json;
  }

  @Nullable String findString(String key) {
    return json.containsKey(key) ? Json.getString(json, key) : null;
  }

  List<String> getStrings(String key) {
    return json.containsKey(key)
        ? Json.getList(json, key).stream().map(value -> Json.asString(value, key)).toList()
        : List.of();
  }

  Map<String, String> getStringMap(String key) {
    Map<String, String> strings = new TreeMap<>();
    if (json.containsKey(key)) {
      Json.getObject(json, key)
          .forEach((name, value) -> strings.put(name, Json.asString(value, key + "." + name)));
    }
    return strings;
  }
}
