package io.kelvin.executor.cache;

/** Consecutive bytes of the cache file. */
public record FileSpan(long position, long length) {
  public long getEnd() {
    return position + length;
  }
}
