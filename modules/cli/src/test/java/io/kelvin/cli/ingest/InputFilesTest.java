package io.kelvin.cli.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.cli.console.Terminal;
import io.kelvin.core.KelvinException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InputFilesTest {
  @TempDir private Path directory;
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private final PrintStream stream = new PrintStream(output, true, StandardCharsets.UTF_8);
  private final Terminal terminal = new Terminal(stream, stream, true, false);

  private Path createFile(String name) throws IOException {
    Path path = directory.resolve(name);
    Files.createDirectories(path.getParent());
    return Files.writeString(path, name);
  }

  private List<Source> listInputs(Path... paths) throws IOException {
    return InputFiles.listSources(List.of(paths), null, false, terminal);
  }

  private List<String> listTileIds(Path... paths) throws IOException {
    return listInputs(paths).stream().map(Source::getTileId).toList();
  }

  @Test
  void skipsHiddenDirectoryUnlessItIsNamed() throws IOException {
    createFile("day/a.nc");
    createFile("day/.ipynb_checkpoints/a-checkpoint.nc");
    Path hidden = createFile(".snapshot/b.nc").getParent();
    assertEquals(List.of("a.nc"), listTileIds(directory));
    assertEquals(List.of("b.nc"), listTileIds(hidden));
  }

  @Test
  void listsLinkedFileOnceUnderItsOwnName() throws IOException {
    Path target = createFile("sst.nc");
    Path link = Files.createSymbolicLink(directory.resolve("latest.nc"), target);
    Files.createLink(directory.resolve("sst_copy.nc"), target);
    assertEquals(List.of("sst.nc"), listTileIds(directory));
    assertEquals(List.of("sst.nc"), listTileIds(link, target));
    assertEquals(List.of("latest.nc"), listTileIds(link));
  }

  @ParameterizedTest
  @ValueSource(strings = {".tif", ".gtiff", ""})
  void keepsLinksAndCopiesWhoseSidecarsDiffer(String extension) throws IOException {
    String name = "mask" + extension;
    Path first = Files.writeString(createFile("a/" + name), "II*\0");
    createFile("a/" + name + ".aux.xml");
    Path link = Files.createSymbolicLink(directory.resolve("a/latest" + extension), first);
    Path other = Files.createLink(directory.resolve("a/other" + extension), first);
    createFile("a/other.tfw");
    assertEquals(List.of(name, "other" + extension), listTileIds(first, link, other));

    Path copy = Files.copy(first, createFile("b/" + name + ".aux.xml").resolveSibling(name));
    Source input = listInputs(first, copy).getLast();
    KelvinException failure = Objects.requireNonNull(input.failure());
    assertTrue(failure.getMessage().contains("or sidecars"), failure.getMessage());
  }

  @Test
  void keepsLinksWhoseNamesGiveDifferentTimes() throws IOException {
    Path first = createFile("MOD10A1.A2020001.h01v01.061.tif");
    Files.createLink(directory.resolve("MOD10A1.A2020002.h01v01.061.tif"), first);
    assertEquals(2, listTileIds(directory).size());
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void decodesNameAsUtf8OrRefusesIt() throws IOException {
    Files.createFile(Path.of(URI.create(directory.toUri() + "Z%C3%BCrich.nc")));
    assertEquals(List.of("Zürich.nc"), listTileIds(directory));
    Path undecodable = Files.createFile(Path.of(URI.create(directory.toUri() + "Z%FCrich.nc")));
    Source input = listInputs(undecodable).getFirst();
    KelvinException failure = Objects.requireNonNull(input.failure());
    assertTrue(failure.getMessage().contains("UTF-8"), failure.getMessage());
  }

  @Test
  void printsEveryKindOfWarningAndCountsTheRest() {
    IngestReport report = new IngestReport(terminal);
    for (int day = 0; day < 100; day++) {
      report.addWarning("scene", "the time is day " + day + " from the file name");
    }
    report.addWarning("mosaic", "the time is day 1 from the tag");
    report.finish();
    String text = output.toString(StandardCharsets.UTF_8);
    assertTrue(text.contains("mosaic: the time") && text.contains("90 more like this"), text);
  }
}
