package io.kelvin.driver;

import io.kelvin.protocol.proto.PartialRef;
import org.roaringbitmap.RoaringBitmap;

/** The driver's record of one holder's accumulator for one slice. */
final class Partial {
  /** Never modified. Each node can have a replica of each slice, and most of those stay empty. */
  private static final RoaringBitmap NO_TASKS = new RoaringBitmap();

  final SliceState slice;
  final long id;
  final Participant holder;

  /** The tasks that it does or may contain. They can go to no other partial while it exists. */
  RoaringBitmap boundTasks = NO_TASKS;

  /** The tasks that it contained when it was taken over from an earlier driver. */
  RoaringBitmap adoptedTasks = NO_TASKS;

  /** The memory that is set aside for it. Without any, it borrows free memory or spills. */
  long reservedBytes;

  /** An estimate of the readings that it contains. */
  double readingCount;

  Partial(SliceState slice, long id, Participant holder) {
    this.slice = slice;
    this.id = id;
    this.holder = holder;
  }

  void bindTask(int task) {
    boundTasks = boundTasks.isEmpty() ? new RoaringBitmap() : boundTasks;
    boundTasks.add(task);
  }

  /** Returns the name of this partial in a command for {@code receiver}. */
  PartialRef createRef(Participant receiver) {
    return PartialRef.newBuilder()
        .setSlice(slice.index)
        .setPartialId(id)
        .setAddress(receiver == holder ? "" : holder.node.getAddress())
        .build();
  }
}
