package io.kelvin.core;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Splits an expression into Python's tokens, one at a time. */
final class ExpressionLexer {
  enum Kind {
    NUMBER,
    NAME,
    /** Punctuation or a keyword. */
    SYMBOL,
    END
  }

  private static final Set<String> BOOLEAN_LITERALS = Set.of("True", "False");
  private static final Set<String> KEYWORDS = Set.of("and", "or", "not", "if", "else", "in", "is");
  private static final List<String> TWO_CHARACTER_SYMBOLS =
      List.of("**", "//", "<<", ">>", "<=", ">=", "==", "!=", "&&", "||");

  private final String source;
  private final String field;
  private int start;
  private int end;
  private Kind kind = Kind.END;
  private String text = "";
  private double number;
  private int remainderSign;

  ExpressionLexer(String source, String field) {
    this.source = source;
    this.field = field;
    advance();
  }

  static boolean isIdentifier(String text) {
    return !text.isEmpty() && findIdentifierEnd(text, 0) == text.length();
  }

  Kind getKind() {
    return kind;
  }

  String getText() {
    return text;
  }

  /** Returns the index in the source of the current token's first character. */
  int getOffset() {
    return start;
  }

  /** Returns the source from {@code offset} up to the current token. */
  String getSourceFrom(int offset) {
    return source.substring(offset, start);
  }

  /** Returns whether the current token is {@code True} or {@code False}. */
  boolean isBooleanLiteral() {
    return kind == Kind.NUMBER && BOOLEAN_LITERALS.contains(text);
  }

  double getNumber() {
    return number;
  }

  /** Returns the sign of an integer literal minus {@link #getNumber}; 0 for any other number. */
  int getRemainderSign() {
    return remainderSign;
  }

  /** Returns the current token if it is a symbol, and otherwise an empty string. */
  String getSymbol() {
    return kind == Kind.SYMBOL ? text : "";
  }

  /** Advances if the current token is {@code symbol}. */
  boolean acceptSymbol(String symbol) {
    boolean matches = getSymbol().equals(symbol);
    if (matches) {
      advance();
    }
    return matches;
  }

  /** Includes no-break spaces, which text copied from a web page has. */
  private static boolean isSpace(char character) {
    return Character.isWhitespace(character) || Character.isSpaceChar(character);
  }

  void advance() {
    start = end;
    while (start < source.length() && isSpace(source.charAt(start))) {
      start++;
    }
    end = findIdentifierEnd(source, start);
    if (start == source.length()) {
      finishToken(Kind.END);
    } else if (end > start) {
      readWord();
    } else if (isDigit(start, 10) || (source.charAt(start) == '.' && isDigit(start + 1, 10))) {
      readNumber();
    } else if (source.charAt(start) == '`') {
      readQuotedName();
    } else {
      String pair = source.substring(start, Math.min(start + 2, source.length()));
      end = TWO_CHARACTER_SYMBOLS.contains(pair) ? start + 2 : source.offsetByCodePoints(start, 1);
      finishToken(Kind.SYMBOL);
    }
  }

  /** Returns an error at the current token. */
  KelvinException createError(String reason) {
    return createError(reason, start);
  }

  KelvinException createError(String reason, int offset) {
    return QueryFields.createError(
        "%s: %s at column %d of %s", field, reason, offset + 1, Json.describe(source));
  }

  private void finishToken(Kind tokenKind) {
    kind = tokenKind;
    remainderSign = 0;
    text = source.substring(start, end);
  }

  private void readWord() {
    finishToken(Kind.NAME);
    if (KEYWORDS.contains(text)) {
      kind = Kind.SYMBOL;
    } else if (BOOLEAN_LITERALS.contains(text)) {
      kind = Kind.NUMBER;
      number = text.equals("True") ? 1 : 0;
    }
  }

  private void readQuotedName() {
    end = source.indexOf('`', start + 1) + 1;
    if (end <= start + 2) {
      throw createError("empty or unterminated `quoted name`");
    }
    kind = Kind.NAME;
    text = source.substring(start + 1, end - 1);
  }

  private void readNumber() {
    int radix = getRadix();
    end = radix == 10 ? findDecimalEnd() : skipDigits(start + 2, radix, true);
    finishToken(Kind.NUMBER);
    String digits = text.replace("_", "");
    int suffixEnd = findIdentifierEnd(source, end);
    boolean hasSuffix = suffixEnd > end && !KEYWORDS.contains(source.substring(end, suffixEnd));
    boolean hasLeadingZero = digits.charAt(0) == '0' && digits.matches("0+[1-9][0-9]*");
    if (hasSuffix || hasLeadingZero || (radix != 10 && digits.length() == 2)) {
      throw createError("invalid number " + Json.describe(source.substring(start, suffixEnd)));
    }
    number =
        radix == 10
            ? Double.parseDouble(digits)
            : new BigInteger(digits.substring(2), radix).doubleValue();
    if (Double.isInfinite(number)) {
      throw createError("the number " + Json.describe(text) + " exceeds the float64 range");
    }
    if (number >= 0x1p53 && (radix != 10 || digits.chars().allMatch(Character::isDigit))) {
      BigInteger integer = new BigInteger(radix == 10 ? digits : digits.substring(2), radix);
      remainderSign = integer.compareTo(new BigDecimal(number).toBigInteger());
    }
  }

  private int getRadix() {
    String prefix = source.substring(start, Math.min(start + 2, source.length()));
    return switch (prefix.toLowerCase(Locale.ROOT)) {
      case "0x" -> 16;
      case "0o" -> 8;
      case "0b" -> 2;
      default -> 10;
    };
  }

  private int findDecimalEnd() {
    int index = skipDigits(start, 10, false);
    if (isOneOf(index, ".")) {
      index = skipDigits(index + 1, 10, false);
    }
    if (isOneOf(index, "eE")) {
      int exponentStart = isOneOf(index + 1, "+-") ? index + 2 : index + 1;
      if (isDigit(exponentStart, 10)) {
        index = skipDigits(exponentStart, 10, false);
      }
    }
    return index;
  }

  /** Skips digits, with single underscores between them. */
  private int skipDigits(int firstIndex, int radix, boolean allowsLeadingUnderscore) {
    int index = firstIndex;
    while (isDigit(index, radix)
        || (isOneOf(index, "_")
            && isDigit(index + 1, radix)
            && (index > firstIndex || allowsLeadingUnderscore))) {
      index++;
    }
    return index;
  }

  private boolean isDigit(int index, int radix) {
    return index < source.length()
        && source.charAt(index) < 128
        && Character.digit(source.charAt(index), radix) >= 0;
  }

  private boolean isOneOf(int index, String characters) {
    return index < source.length() && characters.indexOf(source.charAt(index)) >= 0;
  }

  private static int findIdentifierEnd(String text, int firstIndex) {
    int index = firstIndex;
    while (index < text.length()) {
      int codePoint = text.codePointAt(index);
      boolean isPart =
          index == firstIndex
              ? codePoint == '_' || Character.isUnicodeIdentifierStart(codePoint)
              : Character.isUnicodeIdentifierPart(codePoint)
                  && !Character.isIdentifierIgnorable(codePoint);
      if (!isPart) {
        break;
      }
      index += Character.charCount(codePoint);
    }
    return index;
  }
}
