package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.Flag;
import io.kelvin.cli.console.ShutdownHook;
import io.kelvin.cli.console.Terminal;
import io.kelvin.cli.launcher.TemporaryCluster;
import io.kelvin.cli.query.OutputFormat;
import io.kelvin.cli.query.QueryRunner;
import io.kelvin.client.KelvinClient;
import io.kelvin.client.StagedOutput;
import io.kelvin.core.Json;
import io.kelvin.synthetic.SyntheticDataset;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Runs the main job from start to end on a temporary cluster. */
final class DemoCommand implements Command {
  private static final Flag OUTPUT =
      new Flag("output", "DIR", "Where to write sst.zarr and sst.png (kelvin-demo)");

  private static final int TILE_COUNT = 864;
  private static final int TILE_SIZE = 128;
  private static final String QUERY =
      """
      {
        "dataset": "demo",
        "bbox": [-180, -90, 180, 90],
        "grid": {"resolution": 0.5},
        "aggregates": {
          "sst_mean": {"op": "mean", "value": "sst"},
          "sst_count": {"op": "count", "value": "sst"}
        }
      }
      """;

  @Override
  public List<Flag> getFlags() {
    return List.of(OUTPUT);
  }

  @Override
  public int run(Arguments arguments, Terminal terminal) throws IOException {
    Path outputDirectory = Path.of(arguments.getString(OUTPUT, "kelvin-demo"));
    var zarr = new OutputFormat(outputDirectory.resolve("sst.zarr"), null);
    var picture = new OutputFormat(outputDirectory.resolve("sst.png"), "sst_mean");
    try (var pictureOutput = new StagedOutput(picture.path(), picture::isPreviousResult);
        var _ = new ShutdownHook(pictureOutput, terminal);
        var cluster = new TemporaryCluster(terminal)) {
      terminal.printNote("Starting 3 coordinators, 2 storage nodes and 2 compute nodes");
      KelvinClient client = cluster.startCluster(3, 2);
      terminal.printNote("Ingesting three days of synthetic swaths");
      cluster.ingestTiles("demo", SyntheticDataset.ofSwaths(TILE_COUNT, TILE_SIZE, 1));
      terminal.printNote("Computing the mean sea surface temperature on a 0.5 degree grid");
      Map<String, Object> report = new QueryRunner(client, terminal).runQuery(QUERY, zarr);
      pictureOutput.publish(
          picture.convertResult(zarr.path(), pictureOutput.getStagingDirectory()));
      report.put("picture", picture.path().toString());
      terminal.printResult(
          report,
          () ->
              "Wrote %s and %s (strategy %s, %s ms)"
                  .formatted(
                      zarr.path(),
                      picture.path(),
                      report.get("strategy"),
                      Json.getObject(report, "client").get("wait_millis")));
    }
    return 0;
  }
}
