package io.kelvin.sources;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses URLs as users write them, and removes their credentials. */
public final class Urls {
  private static final Pattern SCHEME = Pattern.compile("[A-Za-z][A-Za-z0-9+.-]+://");
  private static final Pattern ILLEGAL_CHARACTER =
      Pattern.compile("[^\\p{Graph}]|[\"<>\\\\^`{|}]|%(?!\\p{XDigit}{2})");

  private Urls() {}

  public static boolean hasScheme(String text) {
    return SCHEME.matcher(text).lookingAt();
  }

  /** Returns a URL without its user, password, query and fragment; other text is unchanged. */
  public static String removeCredentials(String text) {
    return hasScheme(text)
        ? text.replaceFirst("://[^/]*@", "://").replaceFirst("(?s)[?#].*", "")
        : text;
  }

  /** Percent-encodes the characters that a URL cannot contain, as a browser does. */
  static URI parseReference(String text) {
    try {
      return new URI(
          ILLEGAL_CHARACTER
              .matcher(text)
              .replaceAll(match -> Matcher.quoteReplacement(encodeSegment(match.group()))));
    } catch (URISyntaxException failure) {
      throw createInvalidError(failure.getReason());
    }
  }

  /** Omits the URL, since an unescaped delimiter in a password hides where that ends. */
  static KelvinException createInvalidError(String reason) {
    return new KelvinException(
        ErrorCode.INVALID_INPUT,
        "a URL is invalid: " + reason + "; percent-encode any of @ / ? # in a user or password");
  }

  static String encodeSegment(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }
}
