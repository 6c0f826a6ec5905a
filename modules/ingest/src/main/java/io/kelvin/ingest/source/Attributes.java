package io.kelvin.ingest.source;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The attributes of a variable or group.
 *
 * @param values by name, each a String or a {@link NumericArray} with at least one element
 */
public record Attributes(Map<String, Object> values) {
  /** Decodes bytes up to the first NUL as UTF-8, or as ISO 8859-1 if they are not valid UTF-8. */
  public static String decodeText(ByteBuffer bytes) {
    int length = 0;
    boolean isAscii = true;
    for (; length < bytes.remaining() && bytes.get(bytes.position() + length) != 0; length++) {
      isAscii &= bytes.get(bytes.position() + length) > 0;
    }
    byte[] text = new byte[length];
    bytes.get(bytes.position(), text);
    try {
      if (!isAscii) {
        return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(text)).toString();
      }
    } catch (CharacterCodingException _) {
      // Older producers write the degree and micro signs in ISO 8859-1.
    }
    return new String(text, StandardCharsets.ISO_8859_1);
  }

  public boolean contains(String name) {
    return values.containsKey(name);
  }

  /** Returns the first of the named attributes that is text, stripped, or an empty string. */
  public String getText(String... names) {
    for (String name : names) {
      if (values.get(name) instanceof String text) {
        return text.strip();
      }
    }
    return "";
  }

  public @Nullable NumericArray getNumbers(String name) {
    return values.get(name) instanceof NumericArray numbers ? numbers : null;
  }
}
