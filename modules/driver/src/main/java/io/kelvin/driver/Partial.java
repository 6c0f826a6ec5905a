package io.kelvin.driver;

import io.kelvin.protocol.proto.PartialRef;
import org.roaringbitmap.RoaringBitmap;

/** The driver's record of one holder's accumulator for one slice. */
final class Partial {
  final SliceState slice;
  final long id;
  final Participant holder;

  /** The tasks that it does or may contain. They can go to no other partial while it exists. */
  final RoaringBitmap boundTasks = new RoaringBitmap();

  /** The tasks that it contained when it was taken over from an earlier driver. */
  final RoaringBitmap adoptedTasks = new RoaringBitmap();

  /** An estimate of the readings that it contains. */
  double readingCount;

  Partial(SliceState slice, long id, Participant holder) {
    this.slice = slice;
    this.id = id;
    this.holder = holder;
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
