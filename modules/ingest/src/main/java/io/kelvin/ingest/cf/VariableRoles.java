package io.kelvin.ingest.cf;

import io.kelvin.core.Sources;
import io.kelvin.ingest.cf.VariableSelector.Selection;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.SourceVariable;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes the selected variables of a file for {@link io.kelvin.core.TileMetadata}. */
record VariableRoles(List<Selection> selections) {
  /** Matches a whole name or standard name, in lower case. */
  private static final Pattern STATIC_FIELD_NAME =
      Pattern.compile(
          ".*mask.*|lsm|land(_?(sea|flag|frac.*|area_fraction))?|sft[lo]f|orog|surface_altitude"
              + "|areacell.*|cell_area");

  /**
   * Returns each variable's path below the group that it shares with {@code lat}, and its label.
   */
  Map<String, String> findSources(
      SourceVariable lat, ComponentLabels labels, Set<String> auxiliaryNames) {
    Map<String, String> sources = new HashMap<>();
    Set<String> usedSources = new HashSet<>();
    for (Selection selection : selections) {
      SourceVariable variable = selection.binding().variable();
      int sharedCount = variable.countSharedGroups(lat);
      String path = variable.path().split("/", sharedCount + 2)[sharedCount + 1];
      for (int component = 0; component < selection.names().size(); component++) {
        boolean isAuxiliary = auxiliaryNames.contains(selection.names().get(component));
        String suffix =
            labels
                .findLabel(selection.binding(), component, isAuxiliary)
                .map(label -> Sources.addLabel("", label))
                .orElse(selection.binding().getComponentSuffix(component));
        String source =
            usedSources.contains(path + suffix) ? variable.path() + suffix : path + suffix;
        while (!usedSources.add(source)) {
          source = "/" + source;
        }
        String detail =
            Sources.formatDetail(labels.findDetail(selection.binding(), component, isAuxiliary));
        sources.put(selection.names().get(component), source + detail);
      }
    }
    return sources;
  }

  /** See {@link io.kelvin.ingest.source.TilePlan#findUnlabelledVariables}. */
  List<String> findUnlabelledVariables(Set<String> componentNames, ComponentLabels labels) {
    Set<Dimension> labelledDimensions = new HashSet<>();
    for (Selection selection : selections) {
      if (!Collections.disjoint(componentNames, selection.names())) {
        selection.binding().getExtraDimensions().stream()
            .filter(dimension -> labels.hasLabels(selection.binding(), dimension))
            .forEach(labelledDimensions::add);
      }
    }
    return selections.stream()
        .map(Selection::binding)
        .filter(
            binding ->
                binding.getExtraDimensions().stream()
                    .filter(
                        own ->
                            labelledDimensions.stream()
                                .anyMatch(other -> mayBeSameDimension(own, other)))
                    .anyMatch(own -> !labels.hasLabels(binding, own)))
        .map(binding -> binding.variable().path())
        .toList();
  }

  private static boolean mayBeSameDimension(Dimension first, Dimension second) {
    return first.length() == second.length() && (first.isAnonymous() || second.isAnonymous());
  }

  static boolean isFlagOrStaticField(SourceVariable variable) {
    Attributes attributes = variable.attributes();
    return attributes.contains("flag_values")
        || attributes.contains("flag_masks")
        || STATIC_FIELD_NAME.matcher(VariableCatalog.getLowerCaseName(variable)).matches()
        || STATIC_FIELD_NAME.matcher(attributes.getText("standard_name")).matches();
  }

  /**
   * Returns the names of the coordinates, ancillary variables and cell measures of {@code
   * variable}.
   */
  static List<String> listReferencedNames(SourceVariable variable) {
    return Stream.of("coordinates", "ancillary_variables", "cell_measures")
        .flatMap(name -> Stream.of(variable.attributes().getText(name).split("[\\s,]+", -1)))
        .toList();
  }

  /** Returns the flags, masks, and variables that repeat along a dimension of the measurements. */
  Set<String> findAuxiliaryNames(List<SourceVariable> timeInputs) {
    Set<String> referencedNames = new HashSet<>();
    Set<Dimension> timeDimensions = new HashSet<>();
    for (Selection selection : selections) {
      SourceVariable variable = selection.binding().variable();
      referencedNames.addAll(listReferencedNames(variable));
      timeDimensions.addAll(variable.dimensions());
    }
    timeDimensions.retainAll(
        timeInputs.stream().flatMap(input -> input.dimensions().stream()).toList());
    return selections.stream()
        .filter(
            selection -> {
              SourceVariable variable = selection.binding().variable();
              return !selection.binding().hasAllAxes()
                  || !variable.dimensions().containsAll(timeDimensions)
                  || referencedNames.contains(variable.getName())
                  || isFlagOrStaticField(variable);
            })
        .flatMap(selection -> selection.names().stream())
        .collect(Collectors.toSet());
  }
}
