package io.kelvin.format;

import static io.kelvin.format.BitPacker.GROUP_LENGTH;
import static io.kelvin.format.Simd.INTS;
import static io.kelvin.format.Simd.INT_LANES;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.NE;

import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import org.jspecify.annotations.Nullable;

/**
 * Packs residuals with {@link BitPacker}, but splits them first if a few large ones would widen
 * most groups. A split residual is {@code low + (high << width)}, and few have a high part other
 * than 0.
 *
 * <pre>
 * u8     128 + width; the first byte of unsplit residuals is at most 68
 * u32[]  one bit for each group of 32 residuals, set if the group has a high part
 * u32[]  for each such group, one bit for each residual, set if it has a high part
 * the low parts ({@link BitPacker}), unless the width is 0
 * the high parts, less 1 if positive, which may be split in turn
 * </pre>
 */
final class SplitPacker {
  static final int SPLIT_FLAG = 0x80;
  static final int MAX_DEPTH = 2;
  static final int MAX_WIDTH = 30;

  private final BitPacker packer;
  private final int[] highParts;
  private final int[] masks;

  /** Packs the high parts; null at the greatest depth, where nothing is split. */
  private final @Nullable SplitPacker highPacker;

  SplitPacker(BitPacker packer, int capacity) {
    this(packer, capacity, MAX_DEPTH);
  }

  private SplitPacker(BitPacker packer, int capacity, int maxDepth) {
    this.packer = packer;
    highParts = new int[maxDepth == 0 ? 0 : capacity];
    masks = new int[Math.ceilDiv(highParts.length, GROUP_LENGTH)];
    highPacker = maxDepth == 0 ? null : new SplitPacker(packer, capacity, maxDepth - 1);
  }

  /** Writes the first {@code count} residuals, and may overwrite the array. */
  void writeResiduals(int[] residuals, int count, boolean isSigned, ByteWriter output) {
    int width =
        highPacker == null
            ? -1
            : new SplitEstimator(residuals, count, isSigned)
                .chooseWidth(highPacker.highPacker != null);
    if (highPacker == null || width < 0) {
      packer.writeResiduals(residuals, count, isSigned, output);
      return;
    }
    int groupCount = Math.ceilDiv(count, GROUP_LENGTH);
    Arrays.fill(residuals, count, groupCount * GROUP_LENGTH, 0);
    splitGroups(residuals, groupCount, width, isSigned);
    int highCount = ValidityBitmap.compressElements(masks, highParts, count);
    writeMasks(groupCount, output.writeByte(SPLIT_FLAG + width));
    if (width > 0) {
      packer.writeResiduals(residuals, count, isSigned, output);
    }
    highPacker.writeResiduals(highParts, highCount, isSigned, output);
  }

  /** Leaves the low parts in {@code residuals}, and fills {@link #highParts} and {@link #masks}. */
  private void splitGroups(int[] residuals, int groupCount, int width, boolean isSigned) {
    int bias = BitPacker.getBias(width, isSigned);
    int lowMask = (1 << width) - 1;
    int highMask = isSigned ? -1 : -1 >>> width;
    for (int group = 0; group < groupCount; group++) {
      int mask = 0;
      for (int lane = 0; lane < GROUP_LENGTH; lane += INT_LANES) {
        int i = group * GROUP_LENGTH + lane;
        IntVector biased = IntVector.fromArray(INTS, residuals, i).add(bias);
        IntVector high = biased.lanewise(ASHR, width).and(highMask);
        biased.and(lowMask).sub(bias).intoArray(residuals, i);
        high.blend(high.sub(1), high.compare(GT, 0)).intoArray(highParts, i);
        mask |= (int) high.compare(NE, 0).toLong() << lane;
      }
      masks[group] = mask;
    }
  }

  private void writeMasks(int groupCount, ByteWriter output) {
    int[] summary = new int[Math.ceilDiv(groupCount, Integer.SIZE)];
    int maskCount = 0;
    for (int group = 0; group < groupCount; group++) {
      if (masks[group] != 0) {
        summary[group / Integer.SIZE] |= 1 << group;
        masks[maskCount++] = masks[group];
      }
    }
    output.writeInts(summary, summary.length);
    output.writeInts(masks, maskCount);
  }
}
