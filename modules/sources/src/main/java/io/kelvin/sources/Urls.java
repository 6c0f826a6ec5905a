package io.kelvin.sources;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Parses URLs as users write them, and removes their credentials. */
public final class Urls {
  private static final Pattern SCHEME = Pattern.compile("[A-Za-z][A-Za-z0-9+.-]+://");
  private static final Pattern ILLEGAL_CHARACTER =
      Pattern.compile("[^\\p{Graph}]|[\"<>\\\\^`{|}]|%(?!\\p{XDigit}{2})");

  private static final Pattern NON_ASCII_CHARACTER = Pattern.compile("\\P{ASCII}");

  /** S3 has neither a user nor a port. */
  private static final Pattern VALID_AUTHORITY =
      Pattern.compile(
          "(?i)(s3://[\\w.-]+|(?!s3:)[^:]+://([^/?#]*@)?(\\[[^/?#]*]|[^/?#:@]*)(:\\d+)?)([/?#]|$)");

  /** Brackets are valid only around an IPv6 address. */
  private static final Pattern AUTHORITY_PREFIX = Pattern.compile("([^:/?#]+:)?//[^/?#]*");

  /** The query parameters of one way to sign a URL, in lower case. */
  private record Signature(Set<String> requiredNames, Pattern namePattern) {
    Signature(String nameRegex, String... requiredNames) {
      this(Set.of(requiredNames), Pattern.compile(nameRegex));
    }
  }

  /** Those of S3 and Cloud Storage in versions 4 and 2, CloudFront, and Azure's SAS. */
  private static final List<Signature> SIGNATURES =
      List.of(
          new Signature("x-amz-.*", "x-amz-signature"),
          new Signature("x-goog-.*", "x-goog-signature"),
          new Signature(
              "signature|expires|policy|awsaccesskeyid|googleaccessid|key-pair-id|x-amz-.*",
              "signature"),
          new Signature("sig|s[veprtsi]|srt|spr|sip|sdd|sk(oid|tid|[tesv])", "sig", "sv"));

  private Urls() {}

  public static boolean hasScheme(String text) {
    return SCHEME.matcher(text).lookingAt();
  }

  /** Returns a URL without its user, password, query and fragment; other text is unchanged. */
  public static String removeCredentials(String text) {
    if (!hasScheme(text)) {
      return text;
    }
    // Without a valid host, the password has a delimiter, and may extend to the last @.
    String userInfo = VALID_AUTHORITY.matcher(text).lookingAt() ? "://[^/?#]*@" : "(?s)://.*@";
    return text.replaceFirst(userInfo, "://").replaceFirst("(?s)[?#].*", "");
  }

  /** Returns the parameters of {@code rawQuery} without those that only sign the request. */
  static String removeSignature(String rawQuery) {
    List<String> parameters = List.of(rawQuery.split("&", -1));
    Set<String> names = parameters.stream().map(Urls::getName).collect(Collectors.toSet());
    List<Pattern> signingNames =
        SIGNATURES.stream()
            .filter(signature -> names.containsAll(signature.requiredNames))
            .map(Signature::namePattern)
            .toList();
    return parameters.stream()
        .filter(
            text -> signingNames.stream().noneMatch(name -> name.matcher(getName(text)).matches()))
        .collect(Collectors.joining("&"));
  }

  static boolean isSigned(URI uri) {
    String query = uri.getRawQuery();
    return query != null && !removeSignature(query).equals(query);
  }

  private static String getName(String parameter) {
    return parameter.split("=", 2)[0].toLowerCase(Locale.ROOT);
  }

  /** Percent-encodes the characters that a URL cannot contain, as a browser does. */
  static URI parseReference(String text) {
    Matcher authority = AUTHORITY_PREFIX.matcher(text);
    int pathIndex = authority.lookingAt() ? authority.end() : 0;
    // A query may keep its brackets, and a signature may depend on that.
    String[] pathAndRest = text.substring(pathIndex).split("(?=[?#])", 2);
    if (!pathAndRest[0].matches("(?s)[?#].*")) {
      pathAndRest[0] = pathAndRest[0].replace("[", "%5B").replace("]", "%5D");
    }
    try {
      return new URI(
          ILLEGAL_CHARACTER
              .matcher(text.substring(0, pathIndex) + String.join("", pathAndRest))
              .replaceAll(match -> Matcher.quoteReplacement(encodeSegment(match.group()))));
    } catch (URISyntaxException failure) {
      throw createInvalidError(failure.getReason());
    }
  }

  /** Percent-encodes the bytes above 127 of a header, which has one character for each byte. */
  static String escapeHeaderBytes(String header) {
    return NON_ASCII_CHARACTER
        .matcher(header)
        .replaceAll(match -> URLEncoder.encode(match.group(), StandardCharsets.ISO_8859_1));
  }

  /** Omits the URL, since an unescaped delimiter in a password hides where that ends. */
  static KelvinException createInvalidError(String reason) {
    return new KelvinException(
        ErrorCode.INVALID_INPUT,
        "a URL is invalid: " + reason + "; percent-encode any of @ / ? # in a user or password");
  }

  private static String encodeSegment(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }
}
