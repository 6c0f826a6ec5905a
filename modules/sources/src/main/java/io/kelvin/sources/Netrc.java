package io.kelvin.sources;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.hc.client5.http.auth.UsernamePasswordCredentials;

/**
 * Reads the logins of a netrc file. Its {@code default} entry would suit any host, so is unused.
 */
final class Netrc {
  private static final Pattern TOKEN =
      Pattern.compile("(?m)^\\h*#.*$|\"((?:[^\"\\\\]|\\\\.)*)\"|([^\\s\\uFEFF]+)");

  private Netrc() {}

  /** Returns the credentials by host name, in lower case; none if {@code path} does not exist. */
  static Map<String, UsernamePasswordCredentials> readCredentials(Path path) {
    try {
      return Files.exists(path) ? parseCredentials(Files.readString(path)) : Map.of();
    } catch (IOException failure) {
      throw new KelvinException(ErrorCode.INVALID_INPUT, "cannot read " + path + ": " + failure);
    }
  }

  static Map<String, UsernamePasswordCredentials> parseCredentials(String text) {
    Iterator<String> tokens =
        TOKEN
            .matcher(text)
            .results()
            .filter(token -> token.group(1) != null || token.group(2) != null)
            .map(
                token ->
                    token.group(1) == null
                        ? token.group(2)
                        : token.group(1).replaceAll("\\\\(.)", "$1"))
            .iterator();
    Map<String, UsernamePasswordCredentials> credentials = new HashMap<>();
    Map<String, String> entry = new HashMap<>();
    while (tokens.hasNext()) {
      String key = tokens.next();
      if (key.equals("machine") || key.equals("default")) {
        entry.clear();
      }
      if (key.matches("machine|login|password|account") && tokens.hasNext()) {
        entry.put(key, tokens.next());
      }
      String machine = entry.get("machine");
      String login = entry.get("login");
      String password = entry.get("password");
      if (machine != null && login != null && password != null) {
        credentials.putIfAbsent(
            machine.toLowerCase(Locale.ROOT),
            new UsernamePasswordCredentials(login, password.toCharArray()));
      }
    }
    return credentials;
  }
}
