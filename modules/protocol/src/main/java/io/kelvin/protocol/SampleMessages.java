package io.kelvin.protocol;

import io.kelvin.core.PositionSample;
import io.kelvin.protocol.proto.UploadMetadata;
import org.jspecify.annotations.Nullable;

/** Reads a {@link PositionSample} from its message. */
public final class SampleMessages {
  private SampleMessages() {}

  public static @Nullable PositionSample getSample(UploadMetadata metadata) {
    return metadata.getSampleDegreesCount() == 0
        ? null
        : new PositionSample(
            metadata.getSampleDegreesList(),
            metadata.getLayoutHash(),
            metadata.getToleranceDegrees());
  }
}
