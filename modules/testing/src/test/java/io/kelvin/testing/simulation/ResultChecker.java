package io.kelvin.testing.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.fail;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.ResultArray;
import io.kelvin.planner.QueryModel;
import io.kelvin.protocol.BlockLayouts;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.SliceResult;
import io.kelvin.result.BloscFrame;
import io.kelvin.result.ResultSchema;
import io.kelvin.result.SlicePackReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Compares the slice packs of a result with the expected elements (P1). */
final class ResultChecker {
  private final QueryRecord record;
  private final BlockLayout layout;
  private final ResultSchema schema;
  private final Map<TestQuery.Element, Double> actual = new HashMap<>();

  private ResultChecker(QueryRecord record) {
    this.record = record;
    QueryModel model = QueryModel.create(record.getSpec());
    layout = BlockLayouts.create(model.query().grid(), record.getShape());
    schema = new ResultSchema(model.query(), layout, model.accumulator().getResultArrays(), 0);
  }

  static void checkResult(
      TestQuery query, Collection<TestTile> snapshot, QueryRecord record, List<byte[]> packs) {
    ResultChecker checker = new ResultChecker(record);
    checker.checkSliceRanges();
    packs.forEach(checker::decodePack);
    Map<String, Double> fillValues = new HashMap<>();
    checker.schema.getArrays().forEach(array -> fillValues.put(array.name(), array.fillValue()));
    Map<TestQuery.Element, Double> expected = query.computeResult(snapshot, fillValues);
    if (!expected.equals(checker.actual)) {
      TestQuery.Element element =
          Stream.concat(expected.keySet().stream(), checker.actual.keySet().stream())
              .filter(key -> !Objects.equals(expected.get(key), checker.actual.get(key)))
              .findFirst()
              .orElseThrow();
      fail(
          "P1: wrong result: %s is %s, expected %s, in %s"
              .formatted(
                  element, checker.actual.get(element), expected.get(element), query.toJson()));
    }
  }

  private void checkSliceRanges() {
    int nextBlock = 0;
    for (SliceResult slice : record.getSlicesList()) {
      assertEquals(nextBlock, slice.getFirstBlock(), "P4: a slice is missing from the result");
      nextBlock += slice.getBlockCount();
    }
    assertEquals(layout.getBlockCount(), nextBlock, "P4: a slice is missing from the result");
  }

  private void decodePack(byte[] pack) {
    try {
      SlicePackReader.readObjects(new ByteArrayInputStream(pack)).forEach(this::decodeChunk);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void decodeChunk(String key, byte[] frame) {
    ResultArray array =
        schema.getArrays().stream()
            .filter(next -> key.startsWith(next.name() + "/"))
            .findFirst()
            .orElseThrow();
    int block = schema.findBlock(key).orElseThrow();
    int binCount = Math.max(1, array.binCount());
    int elementCount = layout.getCellsPerBlock() * binCount;
    ByteBuffer elements =
        ByteBuffer.wrap(
                BloscFrame.decodeFrame(frame, elementCount * array.dataType().getByteCount()))
            .order(ByteOrder.LITTLE_ENDIAN);
    int width = 1 << layout.widthLog2();
    int height = 1 << layout.heightLog2();
    double fillValue = array.fillValue();
    for (int index = 0; index < elementCount; index++) {
      double value = array.dataType().getElement(elements, index);
      if (Double.compare(value, fillValue) != 0) {
        int cell = index / binCount;
        actual.put(
            new TestQuery.Element(
                array.name(),
                layout.getStepGroup(block) * layout.stepsPerBlock() + cell / width / height,
                layout.getBlockRow(block) * height + cell / width % height,
                layout.getBlockColumn(block) * width + cell % width,
                index % binCount),
            value);
      }
    }
  }
}
