import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.Packing;
import io.kelvin.format.Shape;
import io.kelvin.format.TileData;
import io.kelvin.ingest.FileDescription;
import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.TileReader;
import io.kelvin.ingest.TileSource;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Writes what the parsers read from a file: a line of JSON and then, for each column that it lists,
 * the packed and the decoded value of every reading as big-endian float64.
 */
public final class ColumnPrinter {
  private ColumnPrinter() {}

  /** Takes the path of the file, and optionally the value of {@code --time}. */
  public static void main(String[] arguments) throws IOException {
    String time = arguments.length > 1 ? arguments[1] : null;
    IngestOptions options =
        IngestOptions.parse(null, null, time, List.of(), List.of(), List.of(), List.of());
    try (DataOutputStream output = new DataOutputStream(new BufferedOutputStream(System.out))) {
      try (TileSource source = TileReader.open(Path.of(arguments[0]), options)) {
        writeTile(source.getDescription(), source.read(), output);
      } catch (KelvinException e) {
        output.write(Json.writeBytes(Json.createObject("refusal", e.getMessage())));
      }
    }
  }

  private static void writeTile(FileDescription description, TileData tile, DataOutputStream output)
      throws IOException {
    List<PackedColumn> columns = new ArrayList<>(List.of(tile.lat(), tile.lon(), tile.time()));
    columns.addAll(tile.variables());
    List<String> sources =
        new ArrayList<>(
            List.of(description.latitude(), description.longitude(), description.time()));
    description.variables().forEach(variable -> sources.add(variable.path()));
    Map<String, Object> header =
        Json.createObject(
            "format", description.format(),
            "shape", description.shape(),
            "sources", sources,
            "types", columns.stream().map(column -> column.type().name()).toList());
    output.write(Json.writeBytes(header));
    output.write('\n');
    for (PackedColumn column : columns) {
      writeValues(
          new PackedColumn(
              column.name(),
              "",
              column.type(),
              column.values(),
              column.strides(),
              Packing.IDENTITY),
          tile.shape(),
          output);
      writeValues(column, tile.shape(), output);
    }
  }

  private static void writeValues(PackedColumn column, Shape shape, DataOutputStream output)
      throws IOException {
    double[] values = column.decodeValues();
    for (int index = 0; index < shape.getReadingCount(); index++) {
      int row = index / shape.columnCount();
      int element =
          column
              .strides()
              .getElementIndex(
                  row / shape.rowCount(), row % shape.rowCount(), index % shape.columnCount());
      output.writeDouble(values[element]);
    }
  }
}
