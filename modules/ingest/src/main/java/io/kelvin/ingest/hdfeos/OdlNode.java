package io.kelvin.ingest.hdfeos;

import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Failures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A GROUP or OBJECT in the Object Description Language of HDF-EOS's metadata. */
record OdlNode(String name, Map<String, String> values, List<OdlNode> children) {
  /** A list or a quoted text may span several lines. */
  private static final Pattern ASSIGNMENT =
      Pattern.compile(
          "^\\h*+(\\w++)\\h*+=\\h*+(\"[^\"]*+\"|\\((?:\"[^\"]*+\"|[^\")]++)*+\\)|.*+)",
          Pattern.MULTILINE);

  private static final int MAX_DEPTH = 32;

  private OdlNode(String name) {
    this(name, new HashMap<>(), new ArrayList<>());
  }

  /**
   * Parses the text that is split over the attributes {@code name}.0, .1 and so on, in any case.
   */
  static OdlNode parseAttributes(Attributes attributes, String name) {
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < attributes.values().size(); index++) {
      String partName = name + "." + index;
      List<String> keys =
          attributes.values().keySet().stream()
              .filter(partName::equalsIgnoreCase)
              .sorted()
              .toList();
      if (keys.isEmpty()) {
        break;
      }
      text.append(attributes.values().get(keys.getFirst()));
    }
    OdlNode root = new OdlNode(name);
    Deque<OdlNode> openNodes = new ArrayDeque<>(List.of(root));
    for (Matcher match = ASSIGNMENT.matcher(text); match.find(); ) {
      String value = match.group(2).replace("\"", "").strip();
      switch (match.group(1)) {
        case "GROUP", "OBJECT" -> {
          if (openNodes.size() > MAX_DEPTH) {
            throw Failures.createCorrupt(name + " is nested more than " + MAX_DEPTH + " deep");
          }
          OdlNode child = new OdlNode(value);
          openNodes.getLast().children.add(child);
          openNodes.add(child);
        }
        case "END_GROUP", "END_OBJECT" -> {
          if (openNodes.size() > 1) {
            openNodes.removeLast();
          }
        }
        default -> openNodes.getLast().values.put(match.group(1), value);
      }
    }
    return root;
  }

  /** Returns the children of the child {@code groupName}. */
  List<OdlNode> listObjects(String groupName) {
    return children.stream()
        .filter(child -> child.name.equals(groupName))
        .flatMap(child -> child.children.stream())
        .toList();
  }

  Stream<OdlNode> streamDescendants() {
    return children.stream()
        .flatMap(child -> Stream.concat(Stream.of(child), child.streamDescendants()));
  }

  /** Returns an empty string if {@code key} is absent. */
  String getText(String key) {
    return values.getOrDefault(key, "");
  }

  List<String> getList(String key) {
    return Arrays.stream(getText(key).replaceAll("^\\(|\\)$", "").split(","))
        .map(String::strip)
        .toList();
  }

  /** Throws unless {@code key} has at least {@code minCount} finite numbers. */
  double[] getNumbers(String key, int minCount) {
    try {
      double[] numbers = getList(key).stream().mapToDouble(Double::parseDouble).toArray();
      if (numbers.length >= minCount && Arrays.stream(numbers).allMatch(Double::isFinite)) {
        return numbers;
      }
    } catch (NumberFormatException _) {
      // It is reported like a wrong count.
    }
    throw Failures.createInvalid(
        "%s of %s in the HDF-EOS metadata is '%.80s'; expected %d number(s)"
            .formatted(key, name, getText(key), minCount));
  }

  int getInteger(String key) {
    return (int) getNumbers(key, 1)[0];
  }
}
