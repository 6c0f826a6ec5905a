package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.Flag;
import io.kelvin.cli.ingest.DatasetLayouts;
import io.kelvin.cli.ingest.FileOpener;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.layout.Layout;
import io.kelvin.ingest.layout.Statements;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The flags that state the layout of files. */
final class FileFlags {
  private static final Flag LAT = new Flag("lat", "PATH", "The latitude variable");
  private static final Flag LON = new Flag("lon", "PATH", "The longitude variable");
  static final Flag TIME =
      new Flag(
          "time",
          "PATH_OR_INSTANT",
          "The time: PATH[=UNITS], ROLE:PATH,..., @start, @nominal_start or an instant");
  private static final Flag VARIABLES =
      new Flag("variables", "PATH,...", "The variables to ingest (all that fit)");
  private static final Flag FILL =
      new Flag("fill", "[VARIABLE=]NUMBER", "A further packed value that is missing; repeats");
  private static final Flag VALID_RANGE =
      new Flag("valid-range", "[VARIABLE=]MIN:MAX", "The valid packed values, or none; repeats");
  private static final Flag SCALE =
      new Flag(
          "scale", "[VARIABLE=]FACTOR[:OFFSET]", "Unpack as packed * FACTOR + OFFSET; repeats");
  private static final Flag CALENDAR =
      new Flag("calendar", "standard|julian", "What a time's calendar julian means");
  private static final Flag COPIED_SCALING =
      new Flag("copied-scaling", "apply|ignore", "What to do with a scaling that GDAL has copied");
  private static final Flag LABEL_ALIAS =
      new Flag(
          "label-alias", "FILE_LABEL=LABEL", "A band's or level's label in the dataset; repeats");
  private static final Flag MATCH_BY_INDEX =
      new Flag("match-by-index", "Match bands and levels by index, whatever their labels");
  private static final Flag ASSUME_COMPLETE =
      new Flag("assume-complete", "Read a file that its writer seems not to have closed");
  private static final Flag FOOTPRINTS =
      new Flag("footprints", "Store each reading's corners, for queries with footprints");
  private static final Flag LAYOUT =
      new Flag(
          "layout", "FILE", "A layout in JSON, or that text itself; other flags take precedence");

  static final List<Flag> ALL =
      List.of(
          LAT,
          LON,
          TIME,
          VARIABLES,
          FILL,
          VALID_RANGE,
          SCALE,
          CALENDAR,
          COPIED_SCALING,
          LABEL_ALIAS,
          MATCH_BY_INDEX,
          ASSUME_COMPLETE,
          FOOTPRINTS,
          LAYOUT);

  /** Those that also apply to the files of a scene. */
  static final List<Flag> SCENE_FLAGS = List.of(TIME, ASSUME_COMPLETE, FOOTPRINTS);

  private FileFlags() {}

  /**
   * Returns the opener that the flags describe.
   *
   * @param repeatedFlags the further flags that the command in a refusal repeats
   */
  static FileOpener createOpener(
      Arguments arguments,
      String dataset,
      @Nullable DatasetLayouts datasetLayouts,
      boolean savesLayouts,
      List<Flag> repeatedFlags) {
    List<String> commandWords = new ArrayList<>(List.of("kelvin", "ingest"));
    for (Flag flag : ConnectionFlags.appendTo(repeatedFlags)) {
      commandWords.addAll(arguments.formatFlag(flag));
    }
    commandWords.addAll(arguments.formatFlag(LAYOUT));
    if (arguments.has(FOOTPRINTS)) {
      commandWords.add(FOOTPRINTS.toString());
    }
    commandWords.add(dataset);
    return new FileOpener(
        parseFlags(arguments),
        readLayout(arguments),
        Statements.NONE,
        datasetLayouts,
        savesLayouts,
        arguments.has(FOOTPRINTS),
        commandWords);
  }

  private static Layout parseFlags(Arguments arguments) {
    IngestOptions options =
        IngestOptions.parse(
            arguments.getOptional(LAT),
            arguments.getOptional(LON),
            arguments.getOptional(TIME),
            arguments.getList(VARIABLES),
            arguments.getAll(FILL),
            arguments.getAll(VALID_RANGE),
            arguments.getAll(SCALE));
    return Layout.fromOptions(options.withAssumedCompleteness(arguments.has(ASSUME_COMPLETE)))
        .withCalendar(arguments.getOptional(CALENDAR))
        .withCopiedScaling(arguments.getOptional(COPIED_SCALING))
        .withLabels(parseAliases(arguments), arguments.has(MATCH_BY_INDEX));
  }

  private static Map<String, String> parseAliases(Arguments arguments) {
    Map<String, String> aliases = new TreeMap<>();
    for (String text : arguments.getAll(LABEL_ALIAS)) {
      String[] labels = text.split("=", -1);
      if (labels.length != 2 || labels[0].isBlank() || labels[1].isBlank()) {
        throw Arguments.createError(
            LABEL_ALIAS + " '" + text + "' is not of the form FILE_LABEL=LABEL, with one '='");
      }
      IngestOptions.putOnce(aliases, LABEL_ALIAS.toString(), labels[0].strip(), labels[1].strip());
    }
    return aliases;
  }

  private static Layout readLayout(Arguments arguments) {
    if (!arguments.has(LAYOUT)) {
      return Layout.EMPTY;
    }
    String value = arguments.getString(LAYOUT);
    String text = value.startsWith("{") ? value : TextFiles.readText(value);
    try {
      return Layout.fromJson(Json.parseObject(text));
    } catch (KelvinException failure) {
      throw Arguments.createError(LAYOUT + " " + value + ": " + failure.getMessage());
    }
  }
}
