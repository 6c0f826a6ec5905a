package io.kelvin.core;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes JSON as plain Java values.
 *
 * <p>An object is a {@code Map<String, Object>} in document order, an array a {@code List<Object>},
 * an integer a {@code Long} ({@code BigInteger} past 64 bits), and any other number a {@code
 * Double}. Malformed text, duplicate keys and wrong types throw {@link ErrorCode#INVALID_INPUT}.
 */
public final class Json {
  private static final int MAX_DESCRIPTION_LENGTH = 120;
  private static final char BYTE_ORDER_MARK = '\uFEFF';

  private Json() {}

  /** Parses one JSON value; a leading byte order mark is ignored. */
  public static @Nullable Object parse(String text) {
    return JsonCodec.parseText(stripByteOrderMark(text));
  }

  public static @Nullable Object parse(byte[] bytes) {
    return parse(decodeText(bytes));
  }

  public static Map<String, Object> parseObject(String text) {
    return asObject(parse(text), "the JSON document");
  }

  public static Map<String, Object> parseObject(byte[] bytes) {
    return parseObject(decodeText(bytes));
  }

  /** Parses the members {@code keys} of a valid JSON object, and skips the others unchecked. */
  public static Map<String, Object> parseMembers(String text, Set<String> keys) {
    return asObject(JsonCodec.parseMembers(stripByteOrderMark(text), keys), "the JSON document");
  }

  /** Decodes UTF-8, or UTF-16 with a byte order mark, and removes the mark. */
  public static String decodeText(byte[] bytes) {
    int prefix = bytes.length < 2 ? 0 : (bytes[0] & 0xFF) << 8 | (bytes[1] & 0xFF);
    Charset charset =
        prefix == 0xFEFF || prefix == 0xFFFE ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8;
    ByteBuffer input = ByteBuffer.wrap(bytes);
    try {
      return stripByteOrderMark(charset.newDecoder().decode(input).toString());
    } catch (CharacterCodingException failure) {
      throw createError("the text is not valid " + charset + " at byte " + input.position());
    }
  }

  /**
   * Returns compact JSON for maps, collections, strings, numbers, booleans and null. NaN and the
   * infinities become the strings "NaN", "Infinity" and "-Infinity".
   */
  public static String write(@Nullable Object value) {
    return JsonCodec.writeText(value);
  }

  public static byte[] writeBytes(@Nullable Object value) {
    return write(value).getBytes(StandardCharsets.UTF_8);
  }

  /** Returns a mutable, ordered object of alternating keys and values, without the null values. */
  public static Map<String, Object> createObject(@Nullable Object... keysAndValues) {
    Map<String, Object> object = new LinkedHashMap<>();
    for (int index = 0; index < keysAndValues.length; index += 2) {
      Object value = keysAndValues[index + 1];
      if (value != null) {
        object.put(String.valueOf(keysAndValues[index]), value);
      }
    }
    return object;
  }

  /** Returns the value as JSON, truncated to a length that suits an error message. */
  public static String describe(@Nullable Object value) {
    String text = write(value);
    return text.length() <= MAX_DESCRIPTION_LENGTH
        ? text
        : text.substring(0, MAX_DESCRIPTION_LENGTH) + "...";
  }

  @SuppressWarnings("unchecked")
  public static Map<String, Object> asObject(@Nullable Object value, String field) {
    return cast(value, Map.class, field, "an object");
  }

  @SuppressWarnings("unchecked")
  public static List<Object> asList(@Nullable Object value, String field) {
    return cast(value, List.class, field, "an array");
  }

  public static String asString(@Nullable Object value, String field) {
    return cast(value, String.class, field, "a string");
  }

  public static boolean asBoolean(@Nullable Object value, String field) {
    return cast(value, Boolean.class, field, "true or false");
  }

  public static double asDouble(@Nullable Object value, String field) {
    double number = cast(value, Number.class, field, "a number").doubleValue();
    if (!Double.isFinite(number)) {
      throw createTypeError(value, field, "a finite number");
    }
    return number;
  }

  /** Accepts any number with an integral value, such as {@code 3} or {@code 3.0}. */
  public static long asLong(@Nullable Object value, String field) {
    if (value instanceof Long || value instanceof Integer) {
      return ((Number) value).longValue();
    }
    if (value instanceof Double number
        && number == Math.rint(number)
        && Math.abs(number) < 0x1p63) {
      return number.longValue();
    }
    throw createTypeError(value, field, "a 64-bit integer");
  }

  public static Map<String, Object> getObject(Map<String, ?> object, String key) {
    return asObject(object.get(key), key);
  }

  public static List<Object> getList(Map<String, ?> object, String key) {
    return asList(object.get(key), key);
  }

  public static String getString(Map<String, ?> object, String key) {
    return asString(object.get(key), key);
  }

  public static String getString(Map<String, ?> object, String key, String defaultValue) {
    return object.get(key) == null ? defaultValue : getString(object, key);
  }

  public static boolean getBoolean(Map<String, ?> object, String key) {
    return asBoolean(object.get(key), key);
  }

  public static boolean getBoolean(Map<String, ?> object, String key, boolean defaultValue) {
    return object.get(key) == null ? defaultValue : getBoolean(object, key);
  }

  public static double getDouble(Map<String, ?> object, String key) {
    return asDouble(object.get(key), key);
  }

  public static double getDouble(Map<String, ?> object, String key, double defaultValue) {
    return object.get(key) == null ? defaultValue : getDouble(object, key);
  }

  public static long getLong(Map<String, ?> object, String key) {
    return asLong(object.get(key), key);
  }

  public static long getLong(Map<String, ?> object, String key, long defaultValue) {
    return object.get(key) == null ? defaultValue : getLong(object, key);
  }

  static String stripByteOrderMark(String text) {
    return !text.isEmpty() && text.charAt(0) == BYTE_ORDER_MARK ? text.substring(1) : text;
  }

  private static <T> T cast(@Nullable Object value, Class<T> type, String field, String expected) {
    if (value == null || !type.isInstance(value)) {
      throw createTypeError(value, field, expected);
    }
    return type.cast(value);
  }

  private static KelvinException createTypeError(
      @Nullable Object value, String field, String expected) {
    return createError(
        value == null
            ? field + " is missing or null; expected " + expected
            : field + " must be " + expected + ", got " + describe(value));
  }

  private static KelvinException createError(String message) {
    return new KelvinException(ErrorCode.INVALID_INPUT, message);
  }
}
