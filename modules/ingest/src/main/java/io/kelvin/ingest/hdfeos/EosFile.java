package io.kelvin.ingest.hdfeos;

import io.kelvin.ingest.hdf4.Hdf4Group;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Container;
import io.kelvin.ingest.source.Container.Unreadable;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.SourceVariable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Turns the vgroups of an HDF4 file into groups, and each HDF-EOS grid or swath into one. */
public final class EosFile {
  /** The inventory's objects that become attributes, by the name of the attribute. */
  private static final Map<String, String> INVENTORY_NAMES =
      Map.of(
          "RangeBeginningDate", "RANGEBEGINNINGDATE",
          "RangeBeginningTime", "RANGEBEGINNINGTIME",
          "ShortName", "SHORTNAME",
          "LocalGranuleID", "LOCALGRANULEID",
          "platform", "ASSOCIATEDPLATFORMSHORTNAME",
          "instrument", "ASSOCIATEDINSTRUMENTSHORTNAME");

  private final Attributes attributes;
  private final OdlNode structures;
  private final ModisProduct product;
  private final List<SourceVariable> variables = new ArrayList<>();
  private final List<Unreadable> unreadable = new ArrayList<>();
  private final Set<String> paths = new HashSet<>();

  private EosFile(Hdf4Group root, String fileName) {
    attributes = addInventory(root.attributes());
    structures = OdlNode.parseAttributes(attributes, "StructMetadata");
    product = new ModisProduct(attributes, fileName);
  }

  public static Container createContainer(Hdf4Group root, String fileName) {
    EosFile file = new EosFile(root, fileName);
    file.addGroup(root, "/");
    return new Container(
        Container.HDF4, file.variables, file.unreadable, List.of(() -> file.attributes));
  }

  /** An object with several values, such as the platforms of a combined product, is left out. */
  private static Attributes addInventory(Attributes attributes) {
    OdlNode core = OdlNode.parseAttributes(attributes, "CoreMetadata");
    // The MODIS Reprojection Tool and HEG keep their input's metadata under this name.
    OdlNode inventory =
        core.children().isEmpty() ? OdlNode.parseAttributes(attributes, "OldCoreMetadata") : core;
    Map<String, Object> values = new HashMap<>(attributes.values());
    INVENTORY_NAMES.forEach(
        (attributeName, objectName) -> {
          Set<String> texts =
              inventory
                  .streamDescendants()
                  .filter(node -> node.name().equals(objectName))
                  .map(node -> node.getText("VALUE"))
                  .collect(Collectors.toSet());
          if (texts.size() == 1) {
            values.putIfAbsent(attributeName, texts.iterator().next());
          }
        });
    return new Attributes(values);
  }

  private void addGroup(Hdf4Group group, String path) {
    Optional<OdlNode> grid = findStructure(group, "GRID", "Grid");
    Optional<OdlNode> swath = findStructure(group, "SWATH", "Swath");
    if (grid.isPresent()) {
      addVariables(EosGrid.addPositions(grid.get(), readFields(group, grid.get(), path), path));
    } else if (swath.isPresent()) {
      addVariables(
          new EosSwath(swath.get(), attributes, product)
              .addMappedPositions(readFields(group, swath.get(), path), path));
    } else {
      addVariables(
          group.datasets().stream()
              .map(dataset -> dataset.withPath(path + escapeName(dataset.path())))
              .toList());
      addTextNames(group, path);
      group.groups().forEach(child -> addGroup(child, path + escapeName(child.name()) + "/"));
    }
  }

  private Optional<OdlNode> findStructure(Hdf4Group group, String className, String kind) {
    return structures.listObjects(kind + "Structure").stream()
        .filter(_ -> group.className().equals(className))
        .filter(node -> node.getText(kind + "Name").equals(group.name()))
        .findFirst();
  }

  private List<SourceVariable> readFields(Hdf4Group group, OdlNode structure, String path) {
    group.groups().forEach(child -> addTextNames(child, path));
    return new EosFields(group, structure).createVariables(path);
  }

  private void addTextNames(Hdf4Group group, String path) {
    for (String name : group.textNames()) {
      unreadable.add(new Unreadable(path + escapeName(name), "its values are characters"));
    }
  }

  /** HDF4 permits several datasets of one name; the second gets the suffix _2, and so on. */
  private void addVariables(List<SourceVariable> stored) {
    for (SourceVariable variable : stored) {
      for (SourceVariable scaled : product.resolveScaling(variable)) {
        if (variables.size() == Container.MAX_OBJECT_COUNT) {
          throw Failures.createTooLarge(
              "file has more than " + Container.MAX_OBJECT_COUNT + " datasets");
        }
        String path = scaled.path();
        for (int number = 2; !paths.add(path); number++) {
          path = scaled.path() + "_" + number;
        }
        variables.add(scaled.withPath(path));
      }
    }
  }

  /** A name such as "Land/SeaMask" must not start a group. */
  static String escapeName(String name) {
    return name.replace('/', '_');
  }
}
