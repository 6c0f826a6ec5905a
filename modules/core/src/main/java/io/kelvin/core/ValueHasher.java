package io.kelvin.core;

import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Computes the SHA-256 hash of a graph of records, lists and scalars. It covers every component of
 * a record unless that is excluded, and throws at any other type, so no new field is overlooked.
 */
final class ValueHasher {
  private final Predicate<RecordComponent> isIncluded;

  /** Expressions share operands, and would be exponentially larger as trees. */
  private final IdentityHashMap<Record, byte[]> hashesByRecord = new IdentityHashMap<>();

  ValueHasher(Predicate<RecordComponent> isIncluded) {
    this.isIncluded = isIncluded;
  }

  byte[] hashValue(@Nullable Object value) {
    return switch (value) {
      case null -> hashParts("null", List.of());
      case Record record -> hashRecord(record);
      case List<?> list -> hashParts("list", list.stream().map(this::hashValue).toList());
      case double[] numbers -> {
        ByteBuffer bytes = ByteBuffer.allocate(numbers.length * Double.BYTES);
        bytes.asDoubleBuffer().put(numbers);
        yield hashParts("doubles", List.of(bytes.array()));
      }
      case Enum<?> constant -> hashText(constant.getDeclaringClass(), constant.name());
      case String _, Boolean _, Integer _, Long _, Double _ ->
          hashText(value.getClass(), value.toString());
      default -> throw new IllegalArgumentException("cannot hash a " + value.getClass().getName());
    };
  }

  private byte[] hashRecord(Record record) {
    byte[] hash = hashesByRecord.get(record);
    if (hash == null) {
      List<byte[]> parts = new ArrayList<>();
      for (RecordComponent component : record.getClass().getRecordComponents()) {
        if (isIncluded.test(component)) {
          parts.add(hashValue(readComponent(record, component)));
        }
      }
      hash = hashParts(record.getClass().getName(), parts);
      hashesByRecord.put(record, hash);
    }
    return hash;
  }

  private static @Nullable Object readComponent(Record record, RecordComponent component) {
    try {
      return component.getAccessor().invoke(record);
    } catch (ReflectiveOperationException failure) {
      throw new IllegalStateException("cannot read " + component, failure);
    }
  }

  private static byte[] hashText(Class<?> type, String text) {
    return hashParts(type.getName(), List.of(text.getBytes(StandardCharsets.UTF_8)));
  }

  /** There is one part, or all are hashes. */
  private static byte[] hashParts(String tag, List<byte[]> parts) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update((tag + '\0').getBytes(StandardCharsets.UTF_8));
      parts.forEach(digest::update);
      return digest.digest();
    } catch (NoSuchAlgorithmException failure) {
      throw new AssertionError(failure);
    }
  }
}
