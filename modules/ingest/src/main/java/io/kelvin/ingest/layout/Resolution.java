package io.kelvin.ingest.layout;

import java.util.Collection;
import java.util.List;

/**
 * The layout that a file is read by.
 *
 * @param layout the decoder's input, from all sources
 * @param layoutToSave what {@code --save-layout} stores: the options and the saved layout that they
 *     extend, with the alternatives that they override
 * @param sources see {@link LayoutRequest#listSources}
 */
public record Resolution(Layout layout, Layout layoutToSave, List<String> sources) {
  public Resolution withSources(List<String> replacement) {
    return new Resolution(layout, layoutToSave, replacement);
  }

  /** Derives the layout to save from {@code stated}, without a literal instant. */
  public static Resolution create(
      Layout layout, Layout stated, String format, Collection<String> alternatives) {
    String time = stated.options().time();
    boolean hasInstant = time != null && TimeExpression.parse(time).hasInstant();
    return new Resolution(
        layout,
        stated
            .withOptions(
                stated.options().withTime(hasInstant ? null : time).withAssumedCompleteness(false))
            .withFormat(format)
            .withOverrides(alternatives),
        List.of());
  }
}
