package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.Flag;
import io.kelvin.cli.console.Terminal;
import io.kelvin.cli.ingest.ZoneUploader;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.core.QueryLimits;
import io.kelvin.core.ZoneMapping;
import io.kelvin.core.ZoneParser;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Uploads the geometry of zones, and prints the value of {@code grid.zones} that names it. */
final class ZonesUploadCommand implements Command {
  private static final int MAX_FILE_BYTES = 1 << 30;

  /** Leaves a query room for its other keys. */
  private static final int MAX_REFERENCE_BYTES = QueryLimits.MAX_QUERY_BYTES - (16 << 10);

  @Override
  public List<Flag> getFlags() {
    return ConnectionFlags.appendTo(List.of(ZoneFlags.ZONE_ID, ZoneFlags.RADIUS));
  }

  @Override
  public int run(Arguments arguments, Terminal terminal) throws IOException {
    Map<String, Object> value = ZoneFlags.applyOptions(new LinkedHashMap<>(), arguments);
    value.put("features", Json.parse(TextFiles.readText(arguments.getOperand(0), MAX_FILE_BYTES)));
    ZoneMapping zones = ZoneParser.parseZones(value);
    Map<String, Object> reference = ZoneParser.createReference(zones);
    int referenceLength = Json.writeBytes(reference).length;
    if (referenceLength > MAX_REFERENCE_BYTES) {
      throw new KelvinException(
          ErrorCode.TOO_LARGE,
          "the ids of the %d zones take %d bytes of a query, and may take %d; name a shorter property as the id, or none"
              .formatted(zones.width(), referenceLength, MAX_REFERENCE_BYTES));
    }
    ZoneUploader.uploadGeometry(
        ConnectionFlags.createClient(arguments),
        zones.summary().hash(),
        Objects.requireNonNull(zones.geometry()));
    terminal.printResult(reference, () -> Json.write(reference));
    return 0;
  }
}
