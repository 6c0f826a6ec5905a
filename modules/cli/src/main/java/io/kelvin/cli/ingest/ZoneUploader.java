package io.kelvin.cli.ingest;

import io.kelvin.client.ConflictOptions;
import io.kelvin.client.KelvinClient;
import io.kelvin.client.TileUploader;
import io.kelvin.core.ZoneGeometry;
import io.kelvin.core.ZoneMapping;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.format.Shape;
import io.kelvin.format.Strides;
import io.kelvin.format.TileData;
import io.kelvin.format.TileEncoder;
import io.kelvin.format.TileFormat;
import java.util.List;
import java.util.stream.IntStream;

/** Uploads the geometry of zones as a tile of {@link ZoneMapping#UPLOAD_DATASET}. */
public final class ZoneUploader {
  private ZoneUploader() {}

  /** Returns once the cluster has the geometry, whose hash is {@code hash}. */
  public static void uploadGeometry(KelvinClient client, String hash, ZoneGeometry geometry) {
    TileUploader uploader = client.createUploader(ZoneMapping.UPLOAD_DATASET);
    if (uploader.findContentHash(hash).isEmpty()) {
      VectorModule.loadModule();
      byte[] tile = TileEncoder.encode(createTile(geometry), TileFormat.VERSION_1).bytes();
      // All such tiles have one position and time.
      var options = new ConflictOptions(/* replace= */ false, /* keepBoth= */ true, _ -> false);
      uploader.uploadTile(hash, tile, hash, options);
    }
  }

  /** Returns a reading per element. */
  private static TileData createTile(ZoneGeometry geometry) {
    double[] elements = geometry.getData();
    int[] indices = IntStream.range(0, elements.length).toArray();
    return new TileData(
        Shape.ofPoints(elements.length),
        createColumn("lat", PackedType.FLOAT64, new double[1], Strides.PER_TILE),
        createColumn("lon", PackedType.FLOAT64, new double[1], Strides.PER_TILE),
        PackedColumn.ofTime(new long[1], Strides.PER_TILE),
        List.of(
            createColumn(ZoneMapping.INDEX_VARIABLE, PackedType.INT32, indices, Strides.PER_COLUMN),
            createColumn(
                ZoneMapping.ELEMENT_VARIABLE, PackedType.FLOAT64, elements, Strides.PER_COLUMN)));
  }

  private static PackedColumn createColumn(
      String name, PackedType type, Object values, Strides strides) {
    return new PackedColumn(name, "", type, values, strides, Packing.IDENTITY);
  }
}
