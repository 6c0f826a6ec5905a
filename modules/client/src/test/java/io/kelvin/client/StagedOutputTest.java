package io.kelvin.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StagedOutputTest {
  private static final String GROUP =
      "{\"attributes\": {\"query\": \"{}\", \"snapshot_version\": 1}}";

  @TempDir private Path directory;

  @Test
  void replacesPreviousResultAndLeavesNothingElse() throws IOException {
    Path target = createResult(directory.resolve("out.zarr"), "old");
    try (var output = new StagedOutput(target, StagedOutput::isZarrResult)) {
      output.publish(createResult(output.getStagingDirectory().resolve("result"), "new"));
    }
    assertEquals(Set.of("zarr.json", "lat", "new"), listNames(target));
    assertEquals(Set.of("out.zarr"), listNames(directory));
  }

  @ParameterizedTest
  @CsvSource({
    "pam.aux.xml, true",
    "lat/zarr.json.aux.xml, true",
    "lat/zarr.json.lat.ovr, true",
    "lat/map.tif.ovr, false",
    "lat/zarr.json.txt, false"
  })
  void onlyGdalSidecarsLeaveAZarrResultUnchanged(String name, boolean expected) throws IOException {
    Path result = createResult(directory.resolve("out.zarr"), "old");
    Files.writeString(result.resolve(name), "statistics");
    assertEquals(expected, StagedOutput.isZarrResult(result));
  }

  @Test
  void deletesSidecarsOfPreviousOutputOnlyWhenItIsReplaced() throws IOException {
    Set<String> names = Set.of("out.tif", "out.tif.aux.xml", "out.tif.ovr", "out.tif.txt");
    for (String name : names) {
      Files.writeString(directory.resolve(name), "old");
    }
    new StagedOutput(directory.resolve("out.tif"), _ -> true).close();
    assertEquals(names, listNames(directory));
    try (var output = new StagedOutput(directory.resolve("out.tif"), _ -> true)) {
      output.publish(Files.writeString(output.getStagingDirectory().resolve("result"), "new"));
    }
    assertEquals(Set.of("out.tif", "out.tif.txt"), listNames(directory));
  }

  @ParameterizedTest
  @CsvSource({
    "out.aux, EHFA_HEADER_TAG, out.tif, false",
    "out.tif.aux, EHFA_HEADER_TAG, out.tif, false",
    "out.aux, EHFA_HEADER_TAG, out.img, true",
    "out.aux, other format, out.tif, true"
  })
  void deletesOnlyTheErdasOverviewsOfTheOutput(
      String name, String signature, String rasterName, boolean isKept) throws IOException {
    Path sidecar = Files.writeString(directory.resolve(name), signature + "\0" + rasterName + "\0");
    try (var output = new StagedOutput(directory.resolve("out.tif"), _ -> true)) {
      output.publish(Files.writeString(output.getStagingDirectory().resolve("result"), "new"));
    }
    assertEquals(isKept, Files.exists(sidecar));
  }

  @Test
  void keepsPreviousResultIfPublishingFails() throws IOException {
    Path target = createResult(directory.resolve("out.zarr"), "old");
    try (var output = new StagedOutput(target, StagedOutput::isZarrResult)) {
      assertThrows(IOException.class, () -> output.publish(directory.resolve("missing")));
    }
    assertEquals(Set.of("zarr.json", "lat", "old"), listNames(target));
    assertEquals(Set.of("out.zarr"), listNames(directory));
  }

  @Test
  void refusesZarrGroupOfAnotherProgram() throws IOException {
    Files.writeString(directory.resolve("zarr.json"), "{\"attributes\": {}}");
    KelvinException failure =
        assertThrows(
            KelvinException.class, () -> new StagedOutput(directory, StagedOutput::isZarrResult));
    assertEquals(ErrorCode.INVALID_INPUT, failure.getCode());
  }

  @ParameterizedTest
  @ValueSource(strings = {"old", "notes", "lat/notes", "lat/.kelvin-checksum"})
  void refusesResultThatHasBeenChanged(String fileName) throws IOException {
    Path target = createResult(directory.resolve("out.zarr"), "old");
    Files.writeString(target.resolve(fileName), "2");
    assertThrows(KelvinException.class, () -> new StagedOutput(target, StagedOutput::isZarrResult));
  }

  @Test
  void refusesWriteProtectedResult() throws IOException {
    Path target = createResult(directory.resolve("out.zarr"), "old");
    Files.setPosixFilePermissions(
        target.resolve("lat"), PosixFilePermissions.fromString("r-x------"));
    KelvinException failure =
        assertThrows(
            KelvinException.class, () -> new StagedOutput(target, StagedOutput::isZarrResult));
    assertTrue(String.valueOf(failure.getMessage()).contains("write-protected"));
  }

  @Test
  void syncsEveryFileBeforeTheRenameAndTheParentBeforeTheDeletion() throws IOException {
    Path target = createResult(directory.resolve("out.zarr"), "old");
    Path parent = directory.toRealPath();
    Set<Path> syncedPaths = ConcurrentHashMap.newKeySet();
    FileTrees.PathAction sync =
        path -> {
          assertTrue(Files.exists(target.resolve(path.equals(parent) ? "new" : "old")));
          assertEquals(
              path.equals(parent),
              listNames(parent).stream().anyMatch(name -> name.endsWith("-previous")));
          syncedPaths.add(path);
        };
    try (var output = new StagedOutput(target, StagedOutput::isZarrResult, sync)) {
      Path result = createResult(output.getStagingDirectory().resolve("result"), "new");
      List<Path> resultPaths = FileTrees.listTree(result);
      output.publish(result);
      assertTrue(syncedPaths.containsAll(resultPaths) && syncedPaths.contains(parent));
    }
  }

  @Test
  void closeDuringTheSyncKeepsPreviousResult() throws IOException, InterruptedException {
    Path target = createResult(directory.resolve("out.zarr"), "old");
    var syncStarted = new CompletableFuture<Boolean>();
    var syncEnded = new CompletableFuture<Boolean>().completeOnTimeout(true, 30, TimeUnit.SECONDS);
    FileTrees.PathAction sync =
        _ -> {
          syncStarted.complete(true);
          syncEnded.join();
        };
    var output = new StagedOutput(target, StagedOutput::isZarrResult, sync);
    Path result = createResult(output.getStagingDirectory().resolve("result"), "new");
    var publication = new FutureTask<>(() -> output.publish(result));
    Thread thread = Thread.ofPlatform().start(publication);
    syncStarted.join();
    output.close();
    syncEnded.complete(true);
    thread.join();
    assertEquals(Future.State.FAILED, publication.state());
    assertEquals(Set.of("zarr.json", "lat", "old"), listNames(target));
    assertEquals(Set.of("out.zarr"), listNames(directory));
  }

  @Test
  void keepsPreviousResultIfASyncFails() throws IOException {
    Path target = createResult(directory.resolve("out.zarr"), "old");
    FileTrees.PathAction sync =
        _ -> {
          throw new IOException("Input/output error");
        };
    try (var output = new StagedOutput(target, StagedOutput::isZarrResult, sync)) {
      Path result = createResult(output.getStagingDirectory().resolve("result"), "new");
      assertThrows(IOException.class, () -> output.publish(result));
    }
    assertEquals(Set.of("zarr.json", "lat", "old"), listNames(target));
  }

  @Test
  void refusesFileThatAppearedDuringQuery() throws IOException {
    Path target = directory.resolve("out.zarr");
    try (var output = new StagedOutput(target, StagedOutput::isZarrResult)) {
      Files.writeString(target, "notes");
      Path result = createResult(output.getStagingDirectory().resolve("result"), "new");
      assertThrows(KelvinException.class, () -> output.publish(result));
    }
    assertEquals("notes", Files.readString(target));
  }

  @Test
  void writesThroughSymbolicLink() throws IOException {
    Path target = createResult(directory.resolve("out.zarr"), "old");
    Path link = Files.createSymbolicLink(directory.resolve("link.zarr"), target);
    try (var output = new StagedOutput(link, StagedOutput::isZarrResult)) {
      output.publish(createResult(output.getStagingDirectory().resolve("result"), "new"));
    }
    assertTrue(Files.isSymbolicLink(link));
    assertEquals(Set.of("zarr.json", "lat", "new"), listNames(target));
  }

  @Test
  void writesThroughDanglingSymbolicLinks() throws IOException {
    Files.createSymbolicLink(directory.resolve("latest.zarr"), Path.of("out.zarr"));
    Path link = Files.createSymbolicLink(directory.resolve("link.zarr"), Path.of("latest.zarr"));
    try (var output = new StagedOutput(link, StagedOutput::isZarrResult)) {
      output.publish(createResult(output.getStagingDirectory().resolve("result"), "new"));
    }
    assertTrue(Files.isSymbolicLink(link));
    assertEquals(Set.of("zarr.json", "lat", "new"), listNames(directory.resolve("out.zarr")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"link.zarr", "unmounted/out.zarr"})
  void refusesSymbolicLinkToItselfOrIntoAbsentDirectory(String target) throws IOException {
    Path link = Files.createSymbolicLink(directory.resolve("link.zarr"), Path.of(target));
    assertThrows(KelvinException.class, () -> new StagedOutput(link, StagedOutput::isZarrResult));
    assertEquals(Set.of("link.zarr"), listNames(directory));
  }

  private static Path createResult(Path path, String chunkName) throws IOException {
    Files.writeString(Files.createDirectory(path).resolve("zarr.json"), GROUP);
    Files.writeString(path.resolve(chunkName), "1");
    ZarrChecksum.writeChecksum(path);
    return path;
  }

  private static Set<String> listNames(Path path) {
    return Set.of(path.toFile().list());
  }
}
