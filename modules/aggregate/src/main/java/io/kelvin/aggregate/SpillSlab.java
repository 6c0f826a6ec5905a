package io.kelvin.aggregate;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A mapped temporary file that is divided into slots of one size. Thread-safe.
 *
 * <p>Linux gives a process about 65,000 mappings, and a node can spill many more buffers. A new
 * slab is as large as all others of its slot size together, up to {@link #MAX_SLAB_BYTES}, and is
 * unmapped with its last slot.
 */
final class SpillSlab {
  private static final int MAX_SLAB_BYTES = 64 << 20;
  private static final int WRITE_BYTES = 64 << 10;

  private record SizeClass(Path directory, int slotBytes) {}

  /** Zeroed little-endian bytes, which must not be accessed after their release. */
  record Slot(SpillSlab slab, int index, ByteBuffer bytes) {
    void release() {
      if (slab.freeSlot(index)) {
        slab.arena.close();
      }
    }
  }

  /** The class's lock guards this and each slab's slots. No file is accessed under it. */
  private static final Map<SizeClass, List<SpillSlab>> SLABS = new HashMap<>();

  private final SizeClass sizeClass;
  private final int slotCount;
  private final Arena arena;
  private final MemorySegment mapping;
  private final BitSet usedSlots = new BitSet();
  private int usedSlotCount;

  /** The file loses its name at once; the mapping keeps its blocks until it is closed. */
  @SuppressWarnings("MustBeClosedChecker") // The release of the last slot closes the arena.
  private SpillSlab(SizeClass sizeClass, int slotCount) throws IOException {
    this.sizeClass = sizeClass;
    this.slotCount = slotCount;
    int byteCount = slotCount * sizeClass.slotBytes();
    Path file = Files.createTempFile(sizeClass.directory(), "sums-", ".spill");
    arena = Arena.ofShared();
    try (FileChannel channel = FileChannel.open(file, READ, WRITE, DELETE_ON_CLOSE)) {
      // Allocating the blocks now turns a full disk into an exception, instead of a page fault.
      ByteBuffer zeros = ByteBuffer.allocate(Math.min(byteCount, WRITE_BYTES));
      for (int remaining = byteCount; remaining > 0; ) {
        remaining -= channel.write(zeros.clear().limit(Math.min(remaining, zeros.capacity())));
      }
      mapping = channel.map(FileChannel.MapMode.READ_WRITE, 0, byteCount, arena);
    } catch (IOException failure) {
      arena.close();
      throw failure;
    }
  }

  static Slot allocateSlot(Path directory, int byteCount) throws IOException {
    SizeClass sizeClass = new SizeClass(directory, byteCount);
    Slot slot = takeFreeSlot(sizeClass);
    if (slot == null) {
      return addSlab(new SpillSlab(sizeClass, chooseSlotCount(sizeClass)));
    }
    MemorySegment.ofBuffer(slot.bytes()).fill((byte) 0);
    return slot;
  }

  private static synchronized @Nullable Slot takeFreeSlot(SizeClass sizeClass) {
    for (SpillSlab slab : SLABS.getOrDefault(sizeClass, List.of())) {
      if (slab.usedSlotCount < slab.slotCount) {
        return slab.takeSlot();
      }
    }
    return null;
  }

  private static synchronized int chooseSlotCount(SizeClass sizeClass) {
    long slotCount =
        SLABS.getOrDefault(sizeClass, List.of()).stream().mapToLong(slab -> slab.slotCount).sum();
    return Math.clamp(slotCount, 1, Math.max(1, MAX_SLAB_BYTES / sizeClass.slotBytes()));
  }

  private static synchronized Slot addSlab(SpillSlab slab) {
    SLABS.computeIfAbsent(slab.sizeClass, _ -> new ArrayList<>()).add(slab);
    return slab.takeSlot();
  }

  private Slot takeSlot() {
    int index = usedSlots.nextClearBit(0);
    usedSlots.set(index);
    usedSlotCount++;
    MemorySegment bytes =
        mapping.asSlice((long) index * sizeClass.slotBytes(), sizeClass.slotBytes());
    return new Slot(this, index, bytes.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN));
  }

  /** Returns whether the slab is now unused, in which case it gives out no more slots. */
  private boolean freeSlot(int index) {
    synchronized (SpillSlab.class) {
      usedSlots.clear(index);
      if (--usedSlotCount > 0) {
        return false;
      }
      List<SpillSlab> slabs = Objects.requireNonNull(SLABS.get(sizeClass));
      slabs.remove(this);
      if (slabs.isEmpty()) {
        SLABS.remove(sizeClass);
      }
      return true;
    }
  }
}
