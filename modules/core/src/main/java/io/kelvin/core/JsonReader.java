package io.kelvin.core;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Parses one JSON text strictly (RFC 8259), into the values that {@link Json} describes.
 *
 * <p>Initializing a JSON library takes a sixth of a query command's CPU time; see
 * journal/command-line-start-up.md.
 */
final class JsonReader {
  /** The characters that have a short escape, and at the same indices its letters. */
  static final String ESCAPED_CHARACTERS = "\"\\\b\f\n\r\t/";

  static final String ESCAPE_LETTERS = "\"\\bfnrt/";

  private static final int MAX_DEPTH = 64;
  private static final int MAX_NUMBER_LENGTH = 1000;
  private static final int MAX_LONG_DIGITS = 18;
  private static final int END = -1;

  private final char[] text;
  private final @Nullable Set<String> topLevelKeys;
  private int position;

  JsonReader(String text) {
    this(text, null);
  }

  /** Reads only the members {@code topLevelKeys} of the outermost object, or all if it is null. */
  JsonReader(String text, @Nullable Set<String> topLevelKeys) {
    this.topLevelKeys = topLevelKeys;
    this.text = text.toCharArray();
  }

  @Nullable Object readDocument() {
    if (skipWhitespace() == END) {
      throw new KelvinException(ErrorCode.INVALID_INPUT, "invalid JSON: the text is empty");
    }
    Object value = readValue(0);
    if (skipWhitespace() != END) {
      throw createError("content after the first value");
    }
    return value;
  }

  private @Nullable Object readValue(int depth) {
    int first = skipWhitespace();
    if (depth == MAX_DEPTH && (first == '{' || first == '[')) {
      throw createError("the nesting is deeper than " + MAX_DEPTH);
    }
    return switch (first) {
      case '{' -> readObject(depth + 1);
      case '[' -> readList(depth + 1);
      case '"' -> readString();
      case 't' -> readLiteral("true", true);
      case 'f' -> readLiteral("false", false);
      case 'n' -> readLiteral("null", null);
      default -> readNumber();
    };
  }

  private Map<String, @Nullable Object> readObject(int depth) {
    Map<String, @Nullable Object> object = new LinkedHashMap<>();
    position++;
    for (boolean isFirst = true; hasNextElement(isFirst, '}'); isFirst = false) {
      if (skipWhitespace() != '"') {
        throw createTokenError("a key in double quotes");
      }
      int keyPosition = position;
      String key = readString();
      if (object.containsKey(key)) {
        position = keyPosition;
        throw createError("duplicate key " + Json.describe(key));
      }
      skipWhitespace();
      if (!skipCharacter(':')) {
        throw createTokenError("':'");
      }
      if (depth == 1 && topLevelKeys != null && !topLevelKeys.contains(key)) {
        skipValue();
      } else {
        object.put(key, readValue(depth));
      }
    }
    return object;
  }

  /** Advances to the comma or closing brace that follows the value of a member. */
  private void skipValue() {
    int depth = 0;
    while (position < text.length) {
      char next = text[position];
      if (depth == 0 && (next == ',' || next == '}')) {
        return;
      }
      if (next == '"') {
        String _ = readString();
      } else {
        depth += next == '{' || next == '[' ? 1 : 0;
        depth -= next == '}' || next == ']' ? 1 : 0;
        position++;
      }
    }
  }

  private List<@Nullable Object> readList(int depth) {
    List<@Nullable Object> list = new ArrayList<>();
    position++;
    while (hasNextElement(list.isEmpty(), ']')) {
      list.add(readValue(depth));
    }
    return list;
  }

  /** Consumes the closing bracket, or the comma before any element but the first. */
  private boolean hasNextElement(boolean isFirst, char closingBracket) {
    skipWhitespace();
    if (skipCharacter(closingBracket)) {
      return false;
    }
    if (!isFirst && !skipCharacter(',')) {
      throw createTokenError("',' or '" + closingBracket + "'");
    }
    return true;
  }

  private String readString() {
    position++;
    String plainPart = readPlainCharacters();
    if (skipCharacter('"')) {
      return plainPart;
    }
    StringBuilder value = new StringBuilder(plainPart);
    while (skipCharacter('\\')) {
      value.append(readEscape()).append(readPlainCharacters());
    }
    if (!skipCharacter('"')) {
      throw createTokenError("the end of the string");
    }
    return value.toString();
  }

  private String readPlainCharacters() {
    int start = position;
    int end = start;
    while (end < text.length && text[end] != '"' && text[end] != '\\' && text[end] >= ' ') {
      end++;
    }
    position = end;
    return new String(text, start, end - start);
  }

  private char readEscape() {
    if (skipCharacter('u')) {
      int code = 0;
      for (int count = 0; count < 4; count++) {
        if (!HexFormat.isHexDigit(peekCharacter())) {
          throw createTokenError("a hexadecimal digit");
        }
        code = code << 4 | HexFormat.fromHexDigit(text[position++]);
      }
      return (char) code;
    }
    int index = ESCAPE_LETTERS.indexOf(peekCharacter());
    if (index < 0) {
      throw createTokenError("an escape character");
    }
    position++;
    return ESCAPED_CHARACTERS.charAt(index);
  }

  private @Nullable Boolean readLiteral(String literal, @Nullable Boolean value) {
    if (!literal.equals(
        new String(text, position, Math.min(literal.length(), text.length - position)))) {
      throw createTokenError("a value");
    }
    position += literal.length();
    return value;
  }

  private Number readNumber() {
    int start = position;
    boolean isNegative = skipCharacter('-');
    if (!skipCharacter('0')) {
      skipDigits(isNegative ? "a digit" : "a value");
    }
    int integerEnd = position;
    if (skipCharacter('.')) {
      skipDigits("a digit");
    }
    if (skipCharacter('e') || skipCharacter('E')) {
      boolean _ = skipCharacter('+') || skipCharacter('-');
      skipDigits("a digit");
    }
    if (position - start > MAX_NUMBER_LENGTH) {
      throw createError("a number has over " + MAX_NUMBER_LENGTH + " characters");
    }
    String number = new String(text, start, position - start);
    if (position > integerEnd) {
      return Double.valueOf(number);
    }
    if (number.length() <= MAX_LONG_DIGITS) {
      return Long.valueOf(number);
    }
    BigInteger integer = new BigInteger(number);
    return integer.bitLength() < Long.SIZE ? Long.valueOf(integer.longValue()) : integer;
  }

  private void skipDigits(String expected) {
    int start = position;
    while (position < text.length && text[position] >= '0' && text[position] <= '9') {
      position++;
    }
    if (position == start) {
      throw createTokenError(expected);
    }
  }

  /** Returns the next other character, or {@link #END}. */
  private int skipWhitespace() {
    for (; position < text.length; position++) {
      char next = text[position];
      if (next != ' ' && next != '\n' && next != '\r' && next != '\t') {
        return next;
      }
    }
    return END;
  }

  private boolean skipCharacter(char expected) {
    boolean matches = position < text.length && text[position] == expected;
    position += matches ? 1 : 0;
    return matches;
  }

  private int peekCharacter() {
    return position < text.length ? text[position] : END;
  }

  private KelvinException createTokenError(String expected) {
    int end = position;
    while (end < text.length && Character.isLetterOrDigit(text[end])) {
      end++;
    }
    String actual =
        position == text.length
            ? "end-of-input"
            : Json.describe(new String(text, position, Math.max(1, end - position)));
    return createError("expected " + expected + ", got " + actual);
  }

  private KelvinException createError(String reason) {
    String before = new String(text, 0, position);
    long line = 1 + before.chars().filter(character -> character == '\n').count();
    int column = position - before.lastIndexOf('\n');
    return new KelvinException(
        ErrorCode.INVALID_INPUT,
        "invalid JSON at line " + line + ", column " + column + ": " + reason);
  }
}
