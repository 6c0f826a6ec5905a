package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.Flag;
import io.kelvin.cli.console.Terminal;
import io.kelvin.core.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Lists the saved layouts of a dataset, each as the JSON that {@code --layout} reads. */
final class DatasetLayoutsCommand implements Command {
  @Override
  public List<Flag> getFlags() {
    return ConnectionFlags.appendTo(List.of());
  }

  @Override
  public int run(Arguments arguments, Terminal terminal) throws IOException {
    Map<String, Object> reply =
        ConnectionFlags.createClient(arguments).listLayouts(arguments.getOperand(0));
    terminal.printResult(reply, () -> formatLayouts(Json.getList(reply, "layouts")));
    return 0;
  }

  private static String formatLayouts(List<Object> layouts) {
    if (layouts.isEmpty()) {
      return "The dataset has no saved layout";
    }
    return layouts.stream()
        .map(entry -> Json.asObject(entry, "layouts"))
        .map(
            saved ->
                "%s  saved by %s  %s"
                    .formatted(
                        saved.get("name"), saved.get("user"), Json.write(saved.get("layout"))))
        .collect(Collectors.joining("\n"));
  }
}
