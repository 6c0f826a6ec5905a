package io.kelvin.catalog;

import io.kelvin.core.Bounds;
import io.kelvin.core.Units;
import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.VariableInfo;
import io.kelvin.protocol.proto.VariableSource;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells which commits can invalidate the acceptance of another. The leader decides on a commit only
 * once those have been applied, and all others stay concurrent. A command that only ends tiles
 * invalidates nothing that AddTile does not check, and {@link PendingUpload} orders duplicates.
 */
public final class CommitDependencies {
  private final CommitTile commit;
  private final @Nullable TileProfile profile;
  private final Map<String, String> unitsByName = new HashMap<>();
  private final Map<String, String> sourcesByName = new HashMap<>();
  private final Map<String, String> namesBySource = new HashMap<>();
  private final Declarations declarations;

  /** Fails with INVALID_INPUT if the summary of {@code commit} is invalid. */
  public CommitDependencies(CommitTile commit) {
    this.commit = commit;
    declarations =
        Declarations.create(
            commit.getMetadata().getDeclarationsList(), commit.getMetadata().getSourcesList());
    Bounds bounds = commit.getVariablesCount() == 0 ? null : UploadChecks.validateSummary(commit);
    profile =
        bounds == null || !commit.hasPositionHash() || !commit.getReplace()
            ? null
            : TileProfile.ofUpload(commit, bounds);
    commit.getVariablesList().forEach(info -> unitsByName.put(info.getName(), info.getUnits()));
    for (VariableSource variable : commit.getMetadata().getSourcesList()) {
      sourcesByName.put(variable.getName(), variable.getSource());
      namesBySource.put(variable.getSource(), variable.getName());
    }
  }

  public boolean dependsOn(CommitDependencies earlier) {
    CommitTile other = earlier.commit;
    return commit.getDataset().equals(other.getDataset())
        && (commit.getTileId().equals(other.getTileId())
            || (commit.getReplace() && other.getReplace() && mayShareGroup(earlier.profile))
            || declarations.contradicts(earlier.declarations)
            || other.getVariablesList().stream().anyMatch(this::hasOtherUnits)
            || other.getMetadata().getSourcesList().stream().anyMatch(this::hasOtherSource));
  }

  /** Two replacements must not each record a group of the same tiles. */
  private boolean mayShareGroup(@Nullable TileProfile other) {
    return !commit.getKeepBoth()
        && profile != null
        && other != null
        && profile.mayShareReadings(other)
        && profile.variableNames().stream().anyMatch(other.variableNames()::contains);
  }

  private boolean hasOtherUnits(VariableInfo other) {
    String units = unitsByName.getOrDefault(other.getName(), other.getUnits());
    return !units.equals(other.getUnits())
        && !Units.parse(units).isSameUnit(Units.parse(other.getUnits()));
  }

  private boolean hasOtherSource(VariableSource other) {
    String name = other.getName();
    String source = other.getSource();
    return !sourcesByName.getOrDefault(name, source).equals(source)
        || !namesBySource.getOrDefault(source, name).equals(name);
  }
}
