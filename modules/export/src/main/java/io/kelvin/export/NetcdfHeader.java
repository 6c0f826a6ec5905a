package io.kelvin.export;

import io.kelvin.core.Json;
import io.kelvin.result.Dimension;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Encodes the header of a classic NetCDF file, whose variables follow it in order. */
final class NetcdfHeader {
  private static final int CHAR = 2;
  private static final int INT = 4;
  private static final int FLOAT = 5;
  private static final int DOUBLE = 6;
  private static final int DIMENSION_LIST = 10;
  private static final int VARIABLE_LIST = 11;
  private static final int ATTRIBUTE_LIST = 12;

  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final DataOutputStream output = new DataOutputStream(bytes);
  private final boolean isCdf5;

  private NetcdfHeader(boolean isCdf5) {
    this.isCdf5 = isCdf5;
  }

  /**
   * Returns the header.
   *
   * @param variables those of a fixed size, and then the record variables
   * @param isCdf5 whether sizes have 64 bits; otherwise only offsets do (CDF-2)
   */
  static byte[] encodeHeader(
      Map<String, Object> attributes, List<NetcdfVariable> variables, boolean isCdf5)
      throws IOException {
    int length = new NetcdfHeader(isCdf5).writeHeader(attributes, variables, 0).length;
    return new NetcdfHeader(isCdf5).writeHeader(attributes, variables, length);
  }

  private byte[] writeHeader(
      Map<String, Object> attributes, List<NetcdfVariable> variables, long dataOffset)
      throws IOException {
    Map<String, Integer> lengths = new LinkedHashMap<>();
    for (NetcdfVariable variable : variables) {
      variable.dimensions().forEach(dimension -> lengths.put(dimension.name(), dimension.length()));
    }
    output.write(new byte[] {'C', 'D', 'F', (byte) (isCdf5 ? 5 : 2)});
    writeSize(lengths.getOrDefault(NetcdfVariable.RECORD_DIMENSION, 0));
    writeListStart(DIMENSION_LIST, lengths.size());
    for (Map.Entry<String, Integer> dimension : lengths.entrySet()) {
      writeText(dimension.getKey());
      writeSize(
          dimension.getKey().equals(NetcdfVariable.RECORD_DIMENSION) ? 0 : dimension.getValue());
    }
    writeAttributes(attributes);
    writeListStart(VARIABLE_LIST, variables.size());
    long offset = dataOffset;
    for (NetcdfVariable variable : variables) {
      writeVariable(variable, List.copyOf(lengths.keySet()), offset);
      offset += variable.getSlabBytes();
    }
    return bytes.toByteArray();
  }

  private void writeVariable(NetcdfVariable variable, List<String> dimensionNames, long offset)
      throws IOException {
    writeText(variable.name());
    writeSize(variable.dimensions().size());
    for (Dimension dimension : variable.dimensions()) {
      writeSize(dimensionNames.indexOf(dimension.name()));
    }
    writeAttributes(variable.attributes());
    output.writeInt(
        switch (variable.type()) {
          case UINT32 -> INT;
          case FLOAT32 -> FLOAT;
          case FLOAT64 -> DOUBLE;
        });
    writeSize(variable.getSlabBytes());
    output.writeLong(offset);
  }

  private void writeAttributes(Map<String, Object> attributes) throws IOException {
    writeListStart(ATTRIBUTE_LIST, attributes.size());
    for (Map.Entry<String, Object> attribute : attributes.entrySet()) {
      writeText(attribute.getKey());
      writeValue(attribute.getValue());
    }
  }

  private void writeValue(Object value) throws IOException {
    List<?> items = value instanceof List<?> list ? list : Collections.singletonList(value);
    if (value instanceof Float number) {
      writeListStart(FLOAT, 1);
      output.writeFloat(number);
    } else if ((value instanceof Long || value instanceof Integer)
        && ((Number) value).longValue() == ((Number) value).intValue()) {
      writeListStart(INT, 1);
      output.writeInt(((Number) value).intValue());
    } else if (!items.isEmpty() && items.stream().allMatch(Number.class::isInstance)) {
      writeListStart(DOUBLE, items.size());
      for (Object item : items) {
        output.writeDouble(((Number) item).doubleValue());
      }
    } else {
      output.writeInt(CHAR);
      writeText(value instanceof String text ? text : Json.write(value));
    }
  }

  private void writeListStart(int tag, int length) throws IOException {
    output.writeInt(length == 0 ? 0 : tag);
    writeSize(length);
  }

  private void writeText(String text) throws IOException {
    byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
    writeSize(encoded.length);
    output.write(Arrays.copyOf(encoded, Math.ceilDiv(encoded.length, 4) * 4));
  }

  private void writeSize(long size) throws IOException {
    if (isCdf5) {
      output.writeLong(size);
    } else {
      output.writeInt((int) size);
    }
  }
}
