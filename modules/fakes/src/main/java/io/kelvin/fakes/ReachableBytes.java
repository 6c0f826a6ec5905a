package io.kelvin.fakes;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Measures the heap that an object retains, by following its fields. */
public final class ReachableBytes {
  private static final int OBJECT_BYTES = 32;
  private static final Map<Class<?>, Integer> ELEMENT_BYTES =
      Map.of(
          boolean.class,
          1,
          byte.class,
          1,
          short.class,
          2,
          char.class,
          2,
          long.class,
          8,
          double.class,
          8);

  private final Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Predicate<Object> isShared;

  private ReachableBytes(Predicate<Object> isShared) {
    this.isShared = isShared;
  }

  /** Omits the objects for which {@code isShared} is true, and what only they refer to. */
  public static long measureBytes(Object root, Predicate<Object> isShared) {
    try {
      return new ReachableBytes(isShared).visitObject(root);
    } catch (IllegalAccessException failure) {
      throw new LinkageError("a field of Kelvin is inaccessible", failure);
    }
  }

  @SuppressWarnings("ByteBufferBackingArray") // A buffer retains its whole array.
  private long visitObject(@Nullable Object object) throws IllegalAccessException {
    if (object == null || isShared.test(object) || !visited.add(object)) {
      return 0;
    }
    Class<?> type = object.getClass();
    long bytes = OBJECT_BYTES;
    if (type.isArray()) {
      bytes += (long) Array.getLength(object) * ELEMENT_BYTES.getOrDefault(type.componentType(), 4);
    }
    if (object instanceof Object[] elements) {
      for (Object element : elements) {
        bytes += visitObject(element);
      }
    } else if (object instanceof Collection<?> elements) {
      bytes += visitObject(elements.toArray());
    } else if (object instanceof Map<?, ?> entries) {
      bytes += (long) OBJECT_BYTES * entries.size() + visitObject(entries.values().toArray());
    } else if (object instanceof ByteBuffer buffer && buffer.hasArray()) {
      bytes += visitObject(buffer.array());
    }
    for (; type.getName().startsWith("io.kelvin"); type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!field.getType().isPrimitive() && !Modifier.isStatic(field.getModifiers())) {
          field.setAccessible(true);
          bytes += visitObject(field.get(object));
        }
      }
    }
    return bytes;
  }
}
