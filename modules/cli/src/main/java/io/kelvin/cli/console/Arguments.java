package io.kelvin.cli.console;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.cli.CommandLine;
import org.apache.commons.cli.DefaultParser;
import org.apache.commons.cli.MissingArgumentException;
import org.apache.commons.cli.Options;
import org.apache.commons.cli.ParseException;
import org.jspecify.annotations.Nullable;

/** The parsed flags and operands of one command. A bad value is {@code INVALID_INPUT}. */
public final class Arguments {
  private final CommandLine line;

  private Arguments(CommandLine line) {
    this.line = line;
  }

  public static Arguments parse(List<Flag> flags, List<String> words) {
    Options options = new Options();
    for (Flag flag : flags) {
      options.addOption(flag.toOption());
    }
    DefaultParser parser =
        DefaultParser.builder()
            .setAllowPartialMatching(false)
            .setStripLeadingAndTrailingQuotes(false)
            .get();
    try {
      return new Arguments(parser.parse(options, words.toArray(new String[0])));
    } catch (MissingArgumentException failure) {
      throw createError("--" + failure.getOption().getLongOpt() + " needs a value");
    } catch (ParseException failure) {
      throw createError(failure.getMessage() + "; --help lists the options");
    }
  }

  public static KelvinException createError(String message) {
    return new KelvinException(ErrorCode.INVALID_INPUT, message);
  }

  public List<String> getOperands() {
    return line.getArgList();
  }

  public String getOperand(int index) {
    return getOperands().get(index);
  }

  public boolean has(Flag flag) {
    return line.hasOption(flag.name());
  }

  /** Returns the value of each occurrence of a repeatable flag. */
  public List<String> getAll(Flag flag) {
    String[] values = line.getOptionValues(flag.name());
    return values == null ? List.of() : List.of(values);
  }

  /** Returns the words that repeat each occurrence of the flag. */
  public List<String> formatFlag(Flag flag) {
    if (flag.valueName().isEmpty()) {
      return has(flag) ? List.of(flag.toString()) : List.of();
    }
    return getAll(flag).stream().map(value -> flag + "=" + value).toList();
  }

  /** Returns the comma-separated elements of all occurrences of the flag. */
  public List<String> getList(Flag flag) {
    List<String> elements = new ArrayList<>();
    for (String value : getAll(flag)) {
      for (String element : value.split(",", -1)) {
        elements.add(element.strip());
      }
    }
    return elements;
  }

  public @Nullable String getOptional(Flag flag) {
    List<String> values = getAll(flag);
    if (values.size() > 1) {
      throw createError(flag + " is given " + values.size() + " times: " + values);
    }
    return values.isEmpty() ? null : values.getFirst();
  }

  public String getString(Flag flag) {
    String value = getOptional(flag);
    if (value == null || value.isEmpty()) {
      throw createError(flag + " " + flag.valueName() + " is required");
    }
    return value;
  }

  public String getString(Flag flag, String defaultValue) {
    return has(flag) ? getString(flag) : defaultValue;
  }

  public Path getPath(Flag flag) {
    return Path.of(getString(flag));
  }

  public int getInt(Flag flag, int defaultValue, int min, int max) {
    return (int) getLong(flag, defaultValue, min, max);
  }

  public long getLong(Flag flag, long defaultValue, long min, long max) {
    return has(flag) ? parseLong(flag, getString(flag), min, max) : defaultValue;
  }

  public long getBytes(Flag flag, long defaultValue, long minBytes) {
    if (!has(flag)) {
      return defaultValue;
    }
    String text = getString(flag);
    long bytes = ByteSize.parse(text).orElse(-1);
    if (bytes < minBytes) {
      throw createError(
          "%s '%s' is not a size of at least %s, such as 256MiB"
              .formatted(flag, text, ByteSize.format(minBytes)));
    }
    return bytes;
  }

  public static long parseLong(Flag flag, String text, long min, long max) {
    long value = text.matches("-?[0-9]{1,18}") ? Long.parseLong(text) : Long.MIN_VALUE;
    if (value < min || value > max) {
      throw createError(flag + " '" + text + "' is not an integer from " + min + " to " + max);
    }
    return value;
  }

  public static double parseDouble(Flag flag, String text) {
    if (!text.matches("[-+]?([0-9]+\\.?[0-9]*|\\.[0-9]+)([eE][-+]?[0-9]{1,2})?")) {
      throw createError(flag + " '" + text + "' is not a number");
    }
    return Double.parseDouble(text);
  }
}
