package io.kelvin.storage;

import io.kelvin.core.Checksums;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Reconstructs a block from two copies that are damaged in different parts. It divides their
 * differing bits into groups, and tries every choice of a copy for each group.
 *
 * <p>A wrong candidate matches the CRC32C with a probability of 2^-32, so their number is limited:
 * 256 for each of at most four groupings. See journal/repair-by-block.md.
 */
final class BlockSplicer {
  private static final int MAX_GROUP_COUNT = 8;
  private static final int SECTOR_LENGTH = 512;

  /** Bounds the memory to 1 MiB. Only an index can be longer. */
  private static final int MAX_SECTOR_COUNT = 2048;

  private final byte[] block;

  /** The offset of the block in its first sector. */
  private final int sectorOffset;

  /** The offset of that sector in its page. */
  private final int pageOffset;

  /** The XOR of the copies, by sector number from the block's first. Equal sectors are absent. */
  private final NavigableMap<Integer, byte[]> differences = new TreeMap<>();

  /** {@code block} holds the first copy, and starts at {@code fileOffset} of its file. */
  BlockSplicer(byte[] block, long fileOffset) {
    this.block = block;
    sectorOffset = (int) (fileOffset % SECTOR_LENGTH);
    pageOffset = (int) (fileOffset % BlobFile.PAGE_LENGTH) - sectorOffset;
  }

  /** Records the bytes that the second copy has from {@code index} of the block. */
  void addSecondCopy(int index, ByteBuffer bytes) {
    for (int position = 0; position < bytes.limit(); position++) {
      int difference = block[index + position] ^ bytes.get(position);
      int offset = sectorOffset + index + position;
      if (difference != 0 && differences.size() <= MAX_SECTOR_COUNT) {
        byte[] sector =
            differences.computeIfAbsent(offset / SECTOR_LENGTH, _ -> new byte[SECTOR_LENGTH]);
        sector[offset % SECTOR_LENGTH] = (byte) difference;
      }
    }
  }

  /**
   * Changes the block to the candidate that has {@code checksum} and for which {@code isValid} is
   * true. Returns false, with the block unchanged, if there is none.
   */
  boolean trySplice(int checksum, BooleanSupplier isValid) {
    if (differences.isEmpty() || differences.size() > MAX_SECTOR_COUNT) {
      return false;
    }
    List<List<Integer>> groupings = new ArrayList<>();
    addGrouping(groupings, bit -> bit);
    addGrouping(groupings, bit -> bit / Byte.SIZE / SECTOR_LENGTH);
    addGrouping(groupings, bit -> (bit / Byte.SIZE + pageOffset) / BlobFile.PAGE_LENGTH);
    groupings.add(splitAtLongestGaps());
    return groupings.stream()
        .distinct()
        .anyMatch(groupStarts -> tryGrouping(groupStarts, checksum, isValid));
  }

  /** Adds the first differing bit of each unit that has one, unless there are too many units. */
  private void addGrouping(List<List<Integer>> groupings, IntUnaryOperator bitToUnit) {
    List<Integer> starts = new ArrayList<>();
    for (int bit = findDifference(0);
        bit >= 0 && starts.size() <= MAX_GROUP_COUNT;
        bit = findDifference(bit + 1)) {
      if (starts.isEmpty() || bitToUnit.applyAsInt(bit) != bitToUnit.applyAsInt(starts.getLast())) {
        starts.add(bit);
      }
    }
    if (starts.size() <= MAX_GROUP_COUNT) {
      groupings.add(starts);
    }
  }

  private List<Integer> splitAtLongestGaps() {
    record Gap(int length, int endBit) {}
    TreeSet<Gap> gaps =
        new TreeSet<>(Comparator.comparingInt(Gap::length).thenComparingInt(Gap::endBit));
    int previous = -1;
    for (int bit = findDifference(0); bit >= 0; bit = findDifference(bit + 1)) {
      gaps.add(new Gap(previous < 0 ? Integer.MAX_VALUE : bit - previous, bit));
      if (gaps.size() > MAX_GROUP_COUNT) {
        gaps.removeFirst();
      }
      previous = bit;
    }
    return gaps.stream().map(Gap::endBit).sorted().toList();
  }

  /** A CRC is linear, so each group changes it by a constant, whatever the other groups hold. */
  private boolean tryGrouping(List<Integer> starts, int checksum, BooleanSupplier isValid) {
    int initialChecksum = Checksums.computeCrc32c(block);
    int[] changes = new int[starts.size()];
    for (int group = 0; group < changes.length; group++) {
      toggleGroups(starts, 1 << group);
      changes[group] = Checksums.computeCrc32c(block) ^ initialChecksum;
      toggleGroups(starts, 1 << group);
    }
    for (int mask = 1; mask < 1 << changes.length; mask++) {
      int change = listGroups(mask).map(group -> changes[group]).reduce(0, (a, b) -> a ^ b);
      if ((initialChecksum ^ change) == checksum) {
        toggleGroups(starts, mask);
        if (isValid.getAsBoolean()) {
          return true;
        }
        toggleGroups(starts, mask);
      }
    }
    return false;
  }

  private void toggleGroups(List<Integer> starts, int mask) {
    for (int group : listGroups(mask).toArray()) {
      int end = group + 1 < starts.size() ? starts.get(group + 1) : Integer.MAX_VALUE;
      for (int bit = starts.get(group); bit >= 0 && bit < end; bit = findDifference(bit + 1)) {
        block[bit / Byte.SIZE - sectorOffset] ^= (byte) (1 << bit % Byte.SIZE);
      }
    }
  }

  private static IntStream listGroups(int mask) {
    return IntStream.range(0, MAX_GROUP_COUNT).filter(group -> (mask >> group & 1) != 0);
  }

  /** Returns the first differing bit from {@code firstBit}, counted from sector 0, or -1. */
  private int findDifference(int firstBit) {
    int sectorBits = SECTOR_LENGTH * Byte.SIZE;
    for (Map.Entry<Integer, byte[]> sector = differences.ceilingEntry(firstBit / sectorBits);
        sector != null;
        sector = differences.higherEntry(sector.getKey())) {
      int startBit = sector.getKey() * sectorBits;
      for (int bit = Math.max(0, firstBit - startBit); bit < sectorBits; bit++) {
        if ((sector.getValue()[bit / Byte.SIZE] >> bit % Byte.SIZE & 1) != 0) {
          return startBit + bit;
        }
      }
    }
    return -1;
  }
}
