package io.kelvin.ingest.zarr;

import io.kelvin.format.PackedType;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.NumericArray;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Converts JSON attributes. Integers become int64, other numbers float64, and objects are omitted.
 */
final class ZarrAttributes {
  /** GDAL's object for an array's coordinate system, which becomes its WKT. */
  static final String GDAL_SYSTEM = "_CRS";

  private ZarrAttributes() {}

  static Attributes convertJson(Map<String, Object> json) {
    Map<String, Object> values = new HashMap<>();
    json.forEach(
        (name, value) -> {
          List<?> items =
              value instanceof List<?> list ? list : value == null ? List.of() : List.of(value);
          if (name.equals("_FillValue")
              && value instanceof String text
              && text.matches("[\\w+/]{11}=")) {
            // In version 3, xarray writes a floating-point fill value as the Base64 of a float64.
            ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(text));
            values.put(
                name, NumericArray.ofDoubles(bytes.order(ByteOrder.LITTLE_ENDIAN).getDouble()));
          } else if (name.equals(GDAL_SYSTEM)
              && value instanceof Map<?, ?> system
              && system.get("wkt") instanceof String wkt) {
            values.put(name, wkt);
          } else if (!items.isEmpty()
              && items.stream().noneMatch(item -> item instanceof Map<?, ?>)) {
            values.put(name, convertItems(items));
          }
        });
    return new Attributes(values);
  }

  private static Object convertItems(List<?> items) {
    if (!items.stream().allMatch(Number.class::isInstance)) {
      return items.stream().map(String::valueOf).collect(Collectors.joining(" "));
    }
    List<Number> numbers = items.stream().map(Number.class::cast).toList();
    if (numbers.stream().anyMatch(Double.class::isInstance)) {
      return NumericArray.ofDoubles(numbers.stream().mapToDouble(Number::doubleValue).toArray());
    }
    return new NumericArray(
        numbers.stream().anyMatch(BigInteger.class::isInstance)
            ? PackedType.UINT64
            : PackedType.INT64,
        numbers.stream().mapToLong(Number::longValue).toArray());
  }
}
