package io.kelvin.storage;

import static io.kelvin.protocol.proto.BlobKind.BLOB_KIND_TILE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.cluster.DataDirectory;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BlobMessages;
import io.kelvin.storage.BlobStore.Condition;
import io.kelvin.transport.Payload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileBlobStoreTest {
  private static final byte[] BYTES = TestNode.createBytes(20, 1);

  @TempDir Path directory;

  @Test
  void detectsEveryTruncationFlippedBitAndWrongName() throws IOException {
    try (TestNode node = new TestNode(directory)) {
      BlobKey key = add(node.store, 1);
      Path file = node.listFiles("tiles").getFirst();
      byte[] original = Files.readAllBytes(file);
      for (int index = 0; index < original.length; index++) {
        Files.write(file, Arrays.copyOf(original, index));
        assertEquals(Condition.CORRUPT, node.store.verify(key));
        byte[] damaged = original.clone();
        damaged[index] ^= (byte) (1 << (index % 8));
        Files.write(file, damaged);
        assertEquals(Condition.CORRUPT, node.store.verify(key));
      }
      Files.write(file, original);
      assertEquals(Condition.INTACT, node.store.verify(key));
      Files.move(file, file.resolveSibling("0000000000000002"));
      assertEquals(Condition.MISSING, node.store.verify(key));
      assertEquals(Condition.CORRUPT, node.store.verify(new BlobKey(BLOB_KIND_TILE, 2, 0)));
    }
  }

  @Test
  void keepsBlobsButNotDraftsAcrossARestart() throws IOException {
    BlobKey key;
    try (TestNode node = new TestNode(directory)) {
      key = add(node.store, 1);
      node.store.createDraft(BYTES.length).write(0, ByteBuffer.wrap(BYTES));
      Files.writeString(node.listFiles("tiles").getFirst().resolveSibling("notes.txt"), "text");
    }
    try (TestNode node = new TestNode(directory)) {
      assertEquals(List.of(key), node.store.list(BLOB_KIND_TILE, 0).keys());
      assertEquals(List.of(), node.listFiles("drafts"));
      assertEquals(BlobFile.HEADER_LENGTH + BYTES.length, node.store.getStoredBytes());
    }
  }

  /** K1224. The renames have the effect of a mount on the path of the running node. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void deletesNoTileOfADirectoryThatHasReplacedItsOwn(boolean hasLockFile) throws IOException {
    Path path = directory.resolve("data");
    Path otherPath = directory.resolve("other");
    for (Path dataPath : List.of(path, otherPath)) {
      Files.createFile(Files.createDirectory(dataPath).resolve(DataDirectory.LOCK_FILE_NAME));
    }
    BlobKey key;
    try (TestNode node = new TestNode(otherPath)) {
      key = add(node.store, 1);
    }
    try (TestNode node = new TestNode(path)) {
      Files.move(path, directory.resolve("hidden"));
      Files.move(otherPath, path);
      if (!hasLockFile) {
        Files.delete(path.resolve(DataDirectory.LOCK_FILE_NAME));
      }
      assertThrows(KelvinException.class, () -> node.store.delete(BLOB_KIND_TILE, key.id()));
    }
    try (TestNode node = new TestNode(path)) {
      assertEquals(Condition.INTACT, node.store.verify(key));
      node.store.delete(BLOB_KIND_TILE, key.id());
      assertEquals(Condition.MISSING, node.store.verify(key));
    }
  }

  /** K1306. The leader would take the listing of a bare mount point as that of the disk. */
  @Test
  void directoryThatHasReplacedItsOwnIsNeitherListedNorWritten() throws IOException {
    Path path = Files.createDirectory(directory.resolve("data"));
    Files.createFile(path.resolve(DataDirectory.LOCK_FILE_NAME));
    try (TestNode node = new TestNode(path)) {
      BlobKey key = add(node.store, 1);
      Path diskPath = Files.move(path, directory.resolve("disk"));
      Files.createDirectories(path.resolve("drafts"));
      assertThrows(KelvinException.class, () -> node.store.list(BLOB_KIND_TILE, 0));
      assertThrows(KelvinException.class, () -> node.store.createDraft(1));
      assertThrows(KelvinException.class, node.store::probeWritesAndListings);

      Files.move(path, directory.resolve("mount point"));
      Files.move(diskPath, path);
      assertEquals(List.of(key), node.store.list(BLOB_KIND_TILE, 0).keys());
      node.store.probeWritesAndListings();
    }
  }

  @Test
  void startKeepsAUsersFilesInADirectoryOfTheSameName() throws IOException {
    Path paper = Files.createDirectories(directory.resolve("drafts/draft-1")).resolve("main.tex");
    List<Path> files = List.of(paper, directory.resolve("drafts/draft-2.txt"));
    for (Path file : files) {
      Files.writeString(file, "text");
    }
    try (TestNode node = new TestNode(directory)) {
      assertEquals(Set.copyOf(files), Set.copyOf(node.listFiles("drafts")));
    }
  }

  @Test
  void packsLeaveAQuarterOfTheSpaceToTilesAndAreEvictedOnlyOnRequest() throws IOException {
    try (TestNode node = new TestNode(directory, 10_000, null)) {
      for (int part = 0; part < 3; part++) {
        node.service
            .storePack(BlobMessages.createPackId(7, part), ByteBuffer.allocate(3_000))
            .handle((_, _) -> null)
            .join();
      }
      node.store.createDraft(2_500).close();
      assertThrows(KelvinException.class, () -> node.store.createDraft(5_000));
      node.store.evictPacks(20_000);
      assertEquals(2, node.listFiles("results").size());
      node.store.evictPacks(5_000);
      assertEquals(1, node.listFiles("results").size());
      node.store.createDraft(5_000).close();
    }
  }

  @Test
  void readsMoreFilesThanItCachesEvenAfterTheirDeletion() {
    try (TestNode node = new TestNode(directory)) {
      List<BlobStore.Range> ranges = new ArrayList<>();
      for (int id = 0; id < 600; id++) {
        ranges.add(new BlobStore.Range(add(node.store, id), id % BYTES.length, 1));
      }
      try (Payload payload = node.store.read(ranges, _ -> {})) {
        ranges.forEach(range -> node.store.delete(BLOB_KIND_TILE, range.key().id()));
        for (int index = 0; index < ranges.size(); index++) {
          assertEquals(BYTES[index % BYTES.length], payload.getBuffer().get(index));
        }
      }
      List<Integer> missingIndices = new ArrayList<>();
      node.store.read(ranges, missingIndices::add).close();
      assertEquals(ranges.size(), missingIndices.size());
    }
  }

  @Test
  void listsInPages() {
    try (TestNode node = new TestNode(directory)) {
      List<BlobKey> expected = new ArrayList<>();
      for (int id = 0; id < 17_000; id++) {
        expected.add(add(node.store, id));
      }
      BlobStore.Page first = node.store.list(BLOB_KIND_TILE, 0);
      BlobStore.Page second = node.store.list(BLOB_KIND_TILE, first.nextPosition());
      assertTrue(first.nextPosition() > 0 && second.nextPosition() == 0);
      List<BlobKey> listed = new ArrayList<>(first.keys());
      listed.addAll(second.keys());
      assertEquals(expected.size(), listed.size());
      assertEquals(Set.copyOf(expected), Set.copyOf(listed));
    }
  }

  @Test
  void copyOfADamagedTileUsesItsSpaceOnAFullDisk() {
    try (TestNode node = new TestNode(directory, BlobFile.HEADER_LENGTH + BYTES.length, null)) {
      BlobKey key = add(node.store, 1);
      node.store.quarantine(key);
      add(node.store, 2);
      BlobKey otherKey = new BlobKey(BLOB_KIND_TILE, 3, 0);
      assertThrows(
          KelvinException.class, () -> new IncomingBlob(node.store, otherKey, BYTES.length));
      try (IncomingBlob copy = new IncomingBlob(node.store, key, BYTES.length)) {
        copy.add(0, ByteBuffer.wrap(BYTES), TestNode.computeChecksum(BYTES));
        copy.publish(true);
      }
      assertEquals(Condition.INTACT, node.store.verify(key));
      assertEquals(List.of(), node.store.listQuarantinedTiles());
    }
  }

  @Test
  void copyOfATruncatedTileIsAcceptedOnAFullDisk() throws IOException {
    try (TestNode node = new TestNode(directory, BlobFile.HEADER_LENGTH + BYTES.length, null)) {
      BlobKey key = add(node.store, 1);
      Files.write(node.listFiles("tiles").getFirst(), new byte[0]);
      try (IncomingBlob copy = new IncomingBlob(node.store, key, BYTES.length)) {
        copy.add(0, ByteBuffer.wrap(BYTES), TestNode.computeChecksum(BYTES));
        copy.publish(true);
      }
      assertEquals(Condition.INTACT, node.store.verify(key));
    }
  }

  @Test
  void writeProbeFailsIfNoDraftCanBeCreated() throws IOException {
    try (TestNode node = new TestNode(directory)) {
      node.store.probeWritesAndListings();
      Files.delete(directory.resolve("drafts"));
      assertThrows(KelvinException.class, node.store::probeWritesAndListings);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void probeBlocksWhileATileReadHangs(boolean isVerification) throws Exception {
    try (TestNode node = new TestNode(directory)) {
      BlobKey key = add(node.store, 1);
      Path file = node.listFiles("tiles").getFirst();
      Files.delete(file);
      // Opening a FIFO for reading blocks until it has a writer.
      assertEquals(0, new ProcessBuilder("mkfifo", file.toString()).start().waitFor());
      Thread reader =
          Thread.ofPlatform()
              .daemon()
              .start(
                  isVerification
                      ? () -> node.store.verify(key)
                      : () -> node.store.read(List.of(new BlobStore.Range(key, 0, 1)), _ -> {}));
      while (Arrays.stream(reader.getStackTrace())
          .noneMatch(frame -> frame.getClassName().equals(FileChannel.class.getName()))) {
        assertTrue(reader.isAlive());
        Thread.sleep(1);
      }
      CompletableFuture<Void> probe =
          CompletableFuture.runAsync(node.store::probeWritesAndListings);
      assertThrows(TimeoutException.class, () -> probe.get(1, TimeUnit.SECONDS));
      try (FileChannel _ =
          FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        probe.get(60, TimeUnit.SECONDS);
        reader.join();
      }
    }
  }

  private static BlobKey add(BlobStore store, long id) {
    BlobKey key = new BlobKey(BLOB_KIND_TILE, id, 0);
    try (BlobStore.Draft draft = store.createDraft(BYTES.length)) {
      draft.write(0, ByteBuffer.wrap(BYTES));
      draft.publish(key, TestNode.computeChecksum(BYTES), false);
    }
    return key;
  }

  @Test
  void onlyARewriteTakesTheReserveAndItKeepsTheLimit(@TempDir Path storeDirectory) {
    try (TestNode node = new TestNode(storeDirectory, 10_000, null)) {
      node.store.setRewriteReserveBytes(4_000);
      try (BlobStore.Draft _ = node.store.createDraft(6_000)) {
        assertThrows(KelvinException.class, () -> node.store.createDraft(1));
        assertThrows(KelvinException.class, () -> node.store.createPackDraft(1));
        assertThrows(KelvinException.class, () -> node.store.createRewriteDraft(4_001));
        node.store.createRewriteDraft(4_000).close();
      }
    }
  }
}
