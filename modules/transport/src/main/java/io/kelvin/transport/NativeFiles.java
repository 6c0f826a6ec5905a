package io.kelvin.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.Buffer;
import io.netty.util.internal.PlatformDependent;
import java.io.FileDescriptor;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;

/**
 * Linux system calls on open files that the JDK lacks, or wraps at several times their cost; see
 * journal/transport.md. Callers check {@link #isAvailable} first, and keep the files open.
 */
final class NativeFiles {
  static final int POSIX_FADV_RANDOM = 1;
  static final int POSIX_FADV_WILLNEED = 3;
  static final int POSIX_FADV_DONTNEED = 4;
  static final long MAP_FAILED = -1;

  private static final int PROT_READ = 1;
  private static final int PROT_WRITE = 2;
  private static final int MAP_SHARED = 1;
  private static final int MAP_PRIVATE = 2;
  private static final int MAP_ANONYMOUS = 0x20;
  private static final int MADV_HUGEPAGE = 14;
  private static final long CHANNEL_DESCRIPTOR_OFFSET =
      findFieldOffset("sun.nio.ch.FileChannelImpl");
  private static final long DESCRIPTOR_NUMBER_OFFSET =
      findFieldOffset(FileDescriptor.class.getName());
  private static final boolean IS_AVAILABLE =
      Epoll.isAvailable()
          && ADDRESS.byteSize() == Long.BYTES
          && CHANNEL_DESCRIPTOR_OFFSET >= 0
          && DESCRIPTOR_NUMBER_OFFSET >= 0;

  /** Linked on first use. Pointers are passed as integers, which spares their scope checks. */
  private static final class Calls {
    static final MethodHandle SENDFILE =
        link(
            "sendfile", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));
    static final MethodHandle POSIX_FADVISE =
        link(
            "posix_fadvise",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    static final MethodHandle MMAP =
        link(
            "mmap",
            FunctionDescriptor.of(
                JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    static final MethodHandle MUNMAP =
        link("munmap", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG));
    static final MethodHandle MINCORE =
        link("mincore", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG));
    static final MethodHandle MADVISE =
        link("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    static final int PAGE_LENGTH = readPageLength();

    private static int readPageLength() {
      try {
        return (int) link("getpagesize", FunctionDescriptor.of(JAVA_INT)).invokeExact();
      } catch (Throwable failure) {
        throw new IllegalStateException("cannot call getpagesize", failure);
      }
    }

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

  static int getPageLength() {
    return Calls.PAGE_LENGTH;
  }

  /** Returns the address of a read-only mapping, or {@link #MAP_FAILED}. */
  static long mapFile(FileChannel file, long length) {
    return mapMemory(length, PROT_READ, MAP_SHARED, getDescriptor(file));
  }

  static void unmapRange(long address, long length) {
    try {
      int _ = (int) Calls.MUNMAP.invokeExact(address, length);
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call munmap", failure);
    }
  }

  /** Calls {@code mincore}, which stores a byte for each page at {@code flagsAddress}. */
  static boolean tryGetResidency(long address, long length, long flagsAddress) {
    try {
      return (int) Calls.MINCORE.invokeExact(address, length, flagsAddress) == 0;
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call mincore", failure);
    }
  }

  /** Returns null if the kernel refuses. The JDK's allocators touch memory before any advice. */
  static @Nullable ByteBuffer allocateHugePage(int length) {
    long start = mapMemory(2L * length, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1);
    if (start == MAP_FAILED) {
      return null;
    }
    long address = (start + length - 1) & -length;
    try {
      int _ = (int) Calls.MADVISE.invokeExact(address, (long) length, MADV_HUGEPAGE);
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call madvise", failure);
    }
    return Buffer.wrapMemoryAddressWithNativeOrder(address, length);
  }

  /** Calls {@code posix_fadvise}, for which a {@code length} of 0 means the rest of the file. */
  static void adviseAccess(FileChannel file, long offset, long length, int advice) {
    try {
      int _ = (int) Calls.POSIX_FADVISE.invokeExact(getDescriptor(file), offset, length, advice);
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call posix_fadvise", failure);
    }
  }

  private static long mapMemory(long length, int protection, int flags, int descriptor) {
    try {
      return (long) Calls.MMAP.invokeExact(0L, length, protection, flags, descriptor, 0L);
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call mmap", failure);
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
