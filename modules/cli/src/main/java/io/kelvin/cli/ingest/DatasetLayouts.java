package io.kelvin.cli.ingest;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.Terminal;
import io.kelvin.client.KelvinClient;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.core.ShellWords;
import io.kelvin.ingest.layout.Layout;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The layouts that are saved with a dataset. A command fetches them once. Thread-safe. */
public final class DatasetLayouts {
  private static final int NAME_LENGTH = 12;

  private final KelvinClient client;
  private final String dataset;
  private final Set<String> savedNames = new HashSet<>();
  private @Nullable List<Layout> layouts;
  private @Nullable KelvinException fetchFailure;

  public DatasetLayouts(KelvinClient client, String dataset) {
    this.client = client;
    this.dataset = dataset;
  }

  /** Returns the layouts that the dataset had at the first call, the oldest first. */
  public synchronized List<Layout> getLayouts() {
    if (fetchFailure != null) {
      throw fetchFailure;
    }
    if (layouts == null) {
      try {
        layouts =
            Json.getList(client.listLayouts(dataset), "layouts").stream()
                .map(saved -> parseLayout(Json.asObject(saved, "layouts")))
                .toList();
      } catch (KelvinException failure) {
        // Otherwise each file would wait for a retry timeout of its own.
        fetchFailure = failure;
        throw failure;
      }
    }
    return layouts;
  }

  /** An invalid layout fails every file, since it is unknown which of them it describes. */
  private Layout parseLayout(Map<String, Object> saved) {
    String name = Json.getString(saved, "name");
    try {
      return Layout.fromJson(Json.getObject(saved, "layout"));
    } catch (KelvinException failure) {
      throw Arguments.createError(
          "saved layout %s is invalid: %s; remove it with: %s"
              .formatted(
                  Json.describe(name),
                  failure.getMessage(),
                  ShellWords.join(List.of("kelvin", "dataset", "remove-layout", dataset, name))));
    }
  }

  /** Saves {@code layout} under a hash of its content, so that a repeat adds no further one. */
  synchronized void saveLayout(Layout layout, Terminal terminal) {
    String text = Json.write(layout.toJson());
    String name = Sha256.computeHex(new byte[0], text).substring(0, NAME_LENGTH);
    if (savedNames.contains(name)) {
      return;
    }
    if (layout.equals(Layout.EMPTY.withFormat(String.valueOf(layout.format())))) {
      terminal.printNote(
          "warning: --save-layout saves nothing, since no option states a layout; an instant in --time is never saved");
    } else {
      client.saveLayout(dataset, name, layout.toJson());
      terminal.printNote("saved layout " + name + ": " + text);
    }
    savedNames.add(name);
  }
}
