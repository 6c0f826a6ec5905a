package io.kelvin.coordinator.term;

import io.kelvin.cluster.Setting;
import io.kelvin.protocol.proto.SegmentShape;
import java.time.Duration;
import java.util.function.ToLongFunction;

/**
 * The policies of compaction. journal/compaction-job.md has the reasons for their values.
 *
 * @param isBackground whether datasets are compacted without a request
 * @param periodMillis the length of the periods of the readings' time, which no batch spans
 * @param quietMillis a period is compacted in the background once it has had no new tile for this
 *     long
 * @param maxDelayMillis the age at which a tile is compacted although its period is not quiet, and
 *     from which a segment with purged members is rewritten
 * @param spareBytes see {@link Setting#COMPACTION_SPARE_BYTES}
 */
public record CompactionOptions(
    boolean isBackground,
    SegmentShape shape,
    long periodMillis,
    long quietMillis,
    long maxDelayMillis,
    long spareBytes) {
  public static final CompactionOptions DEFAULT = fromSettings(false, Setting::getDefaultValue);

  private static final long TASK_BYTES = 512 << 20;
  private static final int MAX_DELAY_PER_QUIET_TIME = 24;

  public static CompactionOptions fromSettings(
      boolean isBackground, ToLongFunction<Setting> getValue) {
    long quietMillis = 1_000 * getValue.applyAsLong(Setting.COMPACTION_QUIET_SECONDS);
    return new CompactionOptions(
        isBackground,
        SegmentShape.newBuilder()
            .setSegmentBytes(getValue.applyAsLong(Setting.SEGMENT_BYTES))
            .setTaskBytes(TASK_BYTES)
            .setQueryDegrees((double) getValue.applyAsLong(Setting.TYPICAL_QUERY_DEGREES))
            .setQueryMillis(1_000 * getValue.applyAsLong(Setting.TYPICAL_QUERY_SECONDS))
            .build(),
        Duration.ofDays(32).toMillis(),
        quietMillis,
        MAX_DELAY_PER_QUIET_TIME * quietMillis,
        getValue.applyAsLong(Setting.COMPACTION_SPARE_BYTES));
  }
}
