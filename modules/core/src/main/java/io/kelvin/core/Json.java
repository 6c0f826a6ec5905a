package io.kelvin.core;

import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.json.JsonFactory;

/**
 * Reads and writes JSON as plain Java values.
 *
 * <p>An object is a {@code Map<String, Object>} in document order, an array a {@code List<Object>},
 * an integer a {@code Long} ({@code BigInteger} past 64 bits), and any other number a {@code
 * Double}. Malformed text, duplicate keys and wrong types throw {@link ErrorCode#INVALID_INPUT}.
 */
public final class Json {
  private static final int MAX_DEPTH = 64;
  private static final int MAX_DESCRIPTION_LENGTH = 120;
  private static final char BYTE_ORDER_MARK = '\uFEFF';
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
          .build();

  private Json() {}

  /** Parses one JSON value; a leading byte order mark is ignored. */
  public static @Nullable Object parse(String text) {
    try (JsonParser parser =
        FACTORY.createParser(ObjectReadContext.empty(), stripByteOrderMark(text))) {
      if (parser.nextToken() == null) {
        throw createError("invalid JSON: the text is empty");
      }
      Object value = readValue(parser);
      if (parser.nextToken() != null) {
        throw createSyntaxError("content after the first value", parser.currentTokenLocation());
      }
      return value;
    } catch (JacksonException failure) {
      // The parser appends notes on its own configuration, which mean nothing to a user.
      String reason =
          failure
              .getOriginalMessage()
              .replaceAll(" \\((start marker|for |not recognized).*|, from `[^`]*`", "")
              .replaceAll(":[^:]*`JsonReadFeature.*", "");
      throw createSyntaxError(reason, failure.getLocation());
    }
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
    StringWriter output = new StringWriter();
    try (JsonGenerator generator = FACTORY.createGenerator(ObjectWriteContext.empty(), output)) {
      writeValue(generator, value);
    }
    return output.toString();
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

  private static @Nullable Object readValue(JsonParser parser) {
    return switch (parser.currentToken()) {
      case START_OBJECT -> readObject(parser);
      case START_ARRAY -> readList(parser);
      case VALUE_STRING -> parser.getString();
      case VALUE_NUMBER_INT ->
          parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
              ? parser.getBigIntegerValue()
              : Long.valueOf(parser.getLongValue());
      // Jackson's own conversion links method handles, which would delay every command.
      case VALUE_NUMBER_FLOAT -> Double.parseDouble(parser.getString());
      case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
      default -> null;
    };
  }

  private static Map<String, @Nullable Object> readObject(JsonParser parser) {
    Map<String, @Nullable Object> object = new LinkedHashMap<>();
    while (parser.nextToken() != JsonToken.END_OBJECT) {
      String key = parser.currentName();
      if (object.containsKey(key)) {
        throw createSyntaxError("duplicate key " + describe(key), parser.currentTokenLocation());
      }
      parser.nextToken();
      object.put(key, readValue(parser));
    }
    return object;
  }

  private static List<@Nullable Object> readList(JsonParser parser) {
    List<@Nullable Object> list = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      list.add(readValue(parser));
    }
    return list;
  }

  // A pattern switch generates a class at first use, which would delay every command.
  @SuppressWarnings("IfChainToSwitch")
  private static void writeValue(JsonGenerator generator, @Nullable Object value) {
    if (value == null) {
      generator.writeNull();
    } else if (value instanceof CharSequence text) {
      generator.writeString(text.toString());
    } else if (value instanceof Boolean flag) {
      generator.writeBoolean(flag);
    } else if (value instanceof Number number) {
      if (Double.isFinite(number.doubleValue())) {
        generator.writeNumber(number.toString());
      } else {
        generator.writeString(number.toString());
      }
    } else if (value instanceof Map<?, ?> object) {
      generator.writeStartObject();
      for (Map.Entry<?, ?> entry : object.entrySet()) {
        generator.writeName(String.valueOf(entry.getKey()));
        writeValue(generator, entry.getValue());
      }
      generator.writeEndObject();
    } else if (value instanceof Collection<?> elements) {
      generator.writeStartArray();
      for (Object element : elements) {
        writeValue(generator, element);
      }
      generator.writeEndArray();
    } else {
      throw new IllegalArgumentException("no JSON form for " + value.getClass());
    }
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

  private static KelvinException createSyntaxError(
      String reason, @Nullable TokenStreamLocation location) {
    String position =
        location == null || location.getLineNr() < 1
            ? ""
            : " at line " + location.getLineNr() + ", column " + location.getColumnNr();
    return createError("invalid JSON" + position + ": " + reason);
  }

  private static KelvinException createError(String message) {
    return new KelvinException(ErrorCode.INVALID_INPUT, message);
  }
}
