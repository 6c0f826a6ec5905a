package io.kelvin.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.epoll.Epoll;
import io.netty.util.internal.PlatformDependent;
import java.io.FileDescriptor;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;

/**
 * Linux system calls on open files that the JDK lacks, or wraps at several times their cost; see
 * journal/transport.md. Callers check {@link #isAvailable} first, and keep the files open.
 */
final class NativeFiles {
  static final int POSIX_FADV_RANDOM = 1;
  static final int POSIX_FADV_WILLNEED = 3;

  private static final int RWF_NOWAIT = 8;
  private static final long CHANNEL_DESCRIPTOR_OFFSET =
      findFieldOffset("sun.nio.ch.FileChannelImpl");
  private static final long DESCRIPTOR_NUMBER_OFFSET =
      findFieldOffset(FileDescriptor.class.getName());
  private static final boolean IS_AVAILABLE =
      Epoll.isAvailable()
          && ADDRESS.byteSize() == Long.BYTES
          && CHANNEL_DESCRIPTOR_OFFSET >= 0
          && DESCRIPTOR_NUMBER_OFFSET >= 0
          && Linker.nativeLinker().defaultLookup().find("preadv2").isPresent();

  /** Linked on first use. Pointers are passed as integers, which spares their scope checks. */
  private static final class Calls {
    static final MethodHandle SENDFILE =
        link(
            "sendfile", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));
    static final MethodHandle POSIX_FADVISE =
        link(
            "posix_fadvise",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    static final MethodHandle PREADV2 =
        link(
            "preadv2",
            FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT));

    /** An iovec of one byte, which all threads overwrite and none reads. */
    static final long PROBE_VECTOR_ADDRESS =
        Arena.global().allocateFrom(JAVA_LONG, Arena.global().allocate(1).address(), 1).address();

    @SuppressWarnings("restricted")
    private static MethodHandle link(String name, FunctionDescriptor descriptor) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
  }

  private NativeFiles() {}

  static boolean isAvailable() {
    return IS_AVAILABLE;
  }

  /**
   * Sends bytes of {@code file} from the offset that is stored at {@code offsetAddress}. Returns
   * their number, 0 at the end of the file, or -1 if the socket is full or the call failed.
   */
  static long sendFile(int socket, FileChannel file, long offsetAddress, long length) {
    try {
      return (long) Calls.SENDFILE.invokeExact(socket, getDescriptor(file), offsetAddress, length);
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call sendfile", failure);
    }
  }

  /** Returns true only if the byte at {@code offset} is in the page cache. */
  static boolean isCached(FileChannel file, long offset) {
    try {
      int descriptor = getDescriptor(file);
      long vector = Calls.PROBE_VECTOR_ADDRESS;
      return (long) Calls.PREADV2.invokeExact(descriptor, vector, 1, offset, RWF_NOWAIT) >= 0;
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call preadv2", failure);
    }
  }

  /** Calls {@code posix_fadvise}, for which a {@code length} of 0 means the rest of the file. */
  static void adviseAccess(FileChannel file, long offset, long length, int advice) {
    try {
      int _ = (int) Calls.POSIX_FADVISE.invokeExact(getDescriptor(file), offset, length, advice);
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call posix_fadvise", failure);
    }
  }

  private static int getDescriptor(FileChannel file) {
    return PlatformDependent.getInt(
        PlatformDependent.getObject(file, CHANNEL_DESCRIPTOR_OFFSET), DESCRIPTOR_NUMBER_OFFSET);
  }

  /** Returns the offset of the class's field {@code fd}, or -1 if it is inaccessible. */
  private static long findFieldOffset(String className) {
    try {
      return PlatformDependent.hasUnsafe()
          ? PlatformDependent.objectFieldOffset(Class.forName(className).getDeclaredField("fd"))
          : -1;
    } catch (ReflectiveOperationException _) {
      return -1;
    }
  }
}
