package io.kelvin.catalog;

import com.google.protobuf.ByteString;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.CommandRecord;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** A backup's file of commands: one {@link SnapshotFrames frame} for each CommandRecord. */
public final class CommandFrames {
  private CommandFrames() {}

  public static ByteString encodeRecord(CommandRecord record) {
    return SnapshotFrames.encodeFrame(record.toByteArray());
  }

  /**
   * Passes each intact record of {@code file} to {@code consumer}, including those after damage,
   * and returns whether any is damaged. An incomplete last frame is an interrupted write.
   */
  public static boolean decodeRecords(byte[] file, Consumer<CommandRecord> consumer)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(file);
    boolean isDamaged = false;
    int offset = 0;
    while (file.length - offset >= SnapshotFrames.PREFIX_BYTES) {
      int length = buffer.getInt(offset);
      int frameBytes = 1;
      if (length < 0 || buffer.getInt(offset + Integer.BYTES) != ~length) {
        isDamaged = true;
      } else if (length <= file.length - offset - SnapshotFrames.PREFIX_BYTES) {
        try {
          consumer.accept(
              CommandRecord.parseFrom(
                  SnapshotFrames.readFrame(
                      new ByteArrayInputStream(file, offset, file.length - offset))));
          frameBytes = SnapshotFrames.PREFIX_BYTES + length;
        } catch (KelvinException _) {
          isDamaged = true;
        }
      } else if (!isDamaged) {
        break;
      }
      offset += frameBytes;
    }
    return isDamaged;
  }
}
