package io.kelvin.catalog;

import io.kelvin.protocol.proto.CommitTile;
import io.kelvin.protocol.proto.CoordinateHash;
import io.kelvin.protocol.proto.StoredSchema;
import io.kelvin.protocol.proto.VariableDeclaration;
import io.kelvin.protocol.proto.VariableInfo;
import io.kelvin.protocol.proto.VariableSource;
import java.util.List;

/**
 * The names that many tiles of a dataset have in common.
 *
 * @param sources none if the upload stated none, as those of earlier releases did not
 * @param coordinateNames in the order of {@link TileDetails#coordinateHashes}
 */
record TileSchema(
    List<String> variableNames,
    List<VariableSource> sources,
    List<String> coordinateNames,
    List<VariableDeclaration> declarations) {

  /** The record, its lists, and its entries in the dataset's tables. */
  private static final int OVERHEAD_BYTES = 256;

  /** These three exclude the text, and include the entries in {@link LiveSources}. */
  private static final int NAME_BYTES = 56;

  private static final int SOURCE_BYTES = 256;
  private static final int DECLARATION_BYTES = 320;

  static TileSchema of(CommitTile commit) {
    return new TileSchema(
        commit.getVariablesList().stream().map(VariableInfo::getName).toList(),
        List.copyOf(commit.getMetadata().getSourcesList()),
        commit.getMetadata().getCoordinatesList().stream().map(CoordinateHash::getName).toList(),
        List.copyOf(commit.getMetadata().getDeclarationsList()));
  }

  static TileSchema load(StoredSchema stored) {
    return new TileSchema(
        List.copyOf(stored.getVariableNamesList()),
        List.copyOf(stored.getSourcesList()),
        List.copyOf(stored.getCoordinateNamesList()),
        List.copyOf(stored.getDeclarationsList()));
  }

  long estimateHeapBytes() {
    return OVERHEAD_BYTES
        + (long) NAME_BYTES * (variableNames.size() + coordinateNames.size())
        + (long) SOURCE_BYTES * sources.size()
        + (long) DECLARATION_BYTES * declarations.size()
        + save().build().getSerializedSize();
  }

  StoredSchema.Builder save() {
    return StoredSchema.newBuilder()
        .addAllVariableNames(variableNames)
        .addAllSources(sources)
        .addAllCoordinateNames(coordinateNames)
        .addAllDeclarations(declarations);
  }
}
