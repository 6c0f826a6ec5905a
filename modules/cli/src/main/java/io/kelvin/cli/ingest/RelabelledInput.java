package io.kelvin.cli.ingest;

import io.kelvin.cli.console.Arguments;
import io.kelvin.core.TileMetadata;
import io.kelvin.format.PackedColumn;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * An input whose variables get other units; their values stay the same.
 *
 * @param units by variable name
 */
public record RelabelledInput(TileInput input, Map<String, String> units) implements TileInput {
  @Override
  public String getTileId() {
    return input.getTileId();
  }

  @Override
  public List<String> listOptionsTexts() {
    return input.listOptionsTexts();
  }

  @Override
  public TileContent readData(LongConsumer reserveHeap, Consumer<String> warnings) {
    TileContent content = input.readData(reserveHeap, warnings);
    List<String> names = content.data().variables().stream().map(PackedColumn::name).toList();
    for (String name : units.keySet()) {
      if (!names.contains(name)) {
        throw Arguments.createError(
            "--units names '%s', but the variables are %s".formatted(name, names));
      }
    }
    return content.relabelVariables(units);
  }

  @Override
  public boolean refreshNames(TileMetadata rejected) {
    return input.refreshNames(rejected);
  }
}
