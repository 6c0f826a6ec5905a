package io.kelvin.core;

import com.google.gson.Strictness;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import com.google.gson.stream.JsonWriter;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts between Gson's token streams and the values that {@link Json} describes. */
final class JsonCodec {
  private static final int MAX_DEPTH = 64;
  private static final int MAX_NUMBER_LENGTH = 1000;
  private static final int MAX_LONG_DIGITS = 18;

  /** Gson's message for most syntax errors, which addresses programmers. */
  private static final String LENIENCY_ADVICE =
      "Use JsonReader.setStrictness(Strictness.LENIENT) to accept malformed JSON";

  private JsonCodec() {}

  /** Parses one JSON text strictly (RFC 8259). */
  static @Nullable Object parseText(String text) {
    if (text.isBlank()) {
      throw new KelvinException(ErrorCode.INVALID_INPUT, "invalid JSON: the text is empty");
    }
    JsonReader reader = new JsonReader(new StringReader(text));
    reader.setStrictness(Strictness.STRICT);
    reader.setNestingLimit(MAX_DEPTH);
    String syntaxError =
        "a stray comma, a comment, a malformed number or text without double quotes";
    try {
      Object value = readValue(reader);
      syntaxError = "content after the first value";
      JsonToken _ = reader.peek();
      return value;
    } catch (IOException failure) {
      String reason = String.valueOf(failure.getMessage()).lines().findFirst().orElse("");
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "invalid JSON: "
              + reason
                  .replace(LENIENCY_ADVICE, syntaxError)
                  .replaceFirst("^Expected name", "a stray comma or a missing key"),
          failure);
    }
  }

  static Map<String, @Nullable Object> parseMembers(String text, java.util.Set<String> keys) {
    Map<String, @Nullable Object> object = new LinkedHashMap<>();
    try (JsonReader reader = new JsonReader(new StringReader(text))) {
      reader.beginObject();
      while (reader.hasNext()) {
        String key = reader.nextName();
        if (keys.contains(key)) {
          object.put(key, readValue(reader));
        } else {
          reader.skipValue();
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return object;
  }

  static String writeText(@Nullable Object value) {
    StringWriter text = new StringWriter();
    try {
      writeValue(new JsonWriter(text), value);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return text.toString();
  }

  private static @Nullable Object readValue(JsonReader reader) throws IOException {
    return switch (reader.peek()) {
      case BEGIN_OBJECT -> readObject(reader);
      case BEGIN_ARRAY -> readList(reader);
      case STRING -> reader.nextString();
      case BOOLEAN -> reader.nextBoolean();
      case NUMBER -> readNumber(reader);
      default -> {
        reader.nextNull();
        yield null;
      }
    };
  }

  private static Map<String, @Nullable Object> readObject(JsonReader reader) throws IOException {
    Map<String, @Nullable Object> object = new LinkedHashMap<>();
    reader.beginObject();
    while (reader.hasNext()) {
      String key = reader.nextName();
      if (object.containsKey(key)) {
        throw new IOException(
            "duplicate key " + Json.describe(key) + " at path " + reader.getPath());
      }
      object.put(key, readValue(reader));
    }
    reader.endObject();
    return object;
  }

  private static List<@Nullable Object> readList(JsonReader reader) throws IOException {
    List<@Nullable Object> list = new ArrayList<>();
    reader.beginArray();
    while (reader.hasNext()) {
      list.add(readValue(reader));
    }
    reader.endArray();
    return list;
  }

  private static Number readNumber(JsonReader reader) throws IOException {
    String number = reader.nextString();
    if (number.length() > MAX_NUMBER_LENGTH) {
      throw new IOException("a number has over " + MAX_NUMBER_LENGTH + " characters");
    }
    if (number.indexOf('.') >= 0 || number.indexOf('e') >= 0 || number.indexOf('E') >= 0) {
      return Double.valueOf(number);
    }
    if (number.length() <= MAX_LONG_DIGITS) {
      return Long.valueOf(number);
    }
    BigInteger integer = new BigInteger(number);
    return integer.bitLength() < Long.SIZE ? Long.valueOf(integer.longValue()) : integer;
  }

  // A pattern switch generates a class at first use, which would delay every command.
  @SuppressWarnings("IfChainToSwitch")
  private static void writeValue(JsonWriter writer, @Nullable Object value) throws IOException {
    if (value == null) {
      writer.nullValue();
    } else if (value instanceof Boolean flag) {
      writer.value(flag);
    } else if (value instanceof Number number && Double.isFinite(number.doubleValue())) {
      writer.value(number);
    } else if (value instanceof CharSequence || value instanceof Number) {
      writer.value(value.toString());
    } else if (value instanceof Map<?, ?> object) {
      writer.beginObject();
      for (Map.Entry<?, ?> entry : object.entrySet()) {
        writeValue(writer.name(String.valueOf(entry.getKey())), entry.getValue());
      }
      writer.endObject();
    } else if (value instanceof Collection<?> elements) {
      writer.beginArray();
      for (Object element : elements) {
        writeValue(writer, element);
      }
      writer.endArray();
    } else {
      throw new IllegalArgumentException("no JSON form for " + value.getClass());
    }
  }
}
