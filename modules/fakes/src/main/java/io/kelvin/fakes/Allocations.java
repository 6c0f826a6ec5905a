package io.kelvin.fakes;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/** Measures work by the heap that it allocates, which the machine's load does not affect. */
public final class Allocations {
  private Allocations() {}

  /** Returns the bytes that {@code action} allocates on the calling thread. */
  public static long measureBytes(Runnable action) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    action.run();
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }
}
