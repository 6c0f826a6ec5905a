package io.kelvin.ingest.layout;

import io.kelvin.core.KelvinException;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Container;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.SourceVariable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What profiles and saved layouts are matched with.
 *
 * @param format {@link Layout#NETCDF} or {@link Layout#GEOTIFF}
 * @param paths the variables, including those of text
 * @param groupAttributes the attributes of each group, the root's first
 */
public record FileTraits(
    String format,
    String fileName,
    List<String> paths,
    List<Supplier<Attributes>> groupAttributes) {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{([^{}]+)}");

  public static FileTraits fromContainer(Container container, String fileName) {
    return new FileTraits(
        Layout.NETCDF,
        fileName,
        Stream.concat(
                container.variables().stream().map(SourceVariable::path),
                container.unreadable().stream().map(Container.Unreadable::path))
            .toList(),
        container.groupAttributes().stream().map(FileTraits::memoize).toList());
  }

  /** The attributes of a group that cannot be parsed match no profile. */
  private static Supplier<Attributes> memoize(Supplier<Attributes> parser) {
    List<Attributes> cache = new ArrayList<>(1);
    return () -> {
      if (cache.isEmpty()) {
        try {
          cache.add(parser.get());
        } catch (KelvinException _) {
          cache.add(new Attributes(Map.of()));
        }
      }
      return cache.getFirst();
    };
  }

  public boolean hasPath(String pattern) {
    return paths.stream().anyMatch(PathPattern.compile(pattern));
  }

  /** Returns the text or the single number of the attribute {@code name} in the first group. */
  Optional<String> findAttribute(String name) {
    for (Supplier<Attributes> supplier : groupAttributes) {
      Attributes attributes = supplier.get();
      NumericArray numbers = attributes.getNumbers(name);
      if (numbers != null && numbers.getLength() == 1) {
        return Optional.of(numbers.getNumber(0).toString());
      } else if (!attributes.getText(name).isEmpty()) {
        return Optional.of(attributes.getText(name));
      }
    }
    return Optional.empty();
  }

  /**
   * Replaces each {@code {NAME}} in {@code template} with that entry of {@code captures}, or else
   * with that attribute. Returns nothing if neither exists.
   */
  Optional<String> expandTemplate(String template, Map<String, String> captures) {
    StringBuilder text = new StringBuilder();
    Matcher placeholder = PLACEHOLDER.matcher(template);
    while (placeholder.find()) {
      String name = placeholder.group(1);
      Optional<String> value =
          Optional.ofNullable(captures.get(name)).or(() -> findAttribute(name));
      if (value.isEmpty()) {
        return Optional.empty();
      }
      placeholder.appendReplacement(text, Matcher.quoteReplacement(value.get()));
    }
    return Optional.of(placeholder.appendTail(text).toString());
  }
}
