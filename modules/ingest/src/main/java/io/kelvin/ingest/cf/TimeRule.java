package io.kelvin.ingest.cf;

import io.kelvin.format.PackedColumn;
import io.kelvin.format.Shape;
import io.kelvin.format.Strides;
import io.kelvin.ingest.source.FileTime;
import io.kelvin.ingest.source.Instants;
import io.kelvin.ingest.source.SourceVariable;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * How to compute the time of a reading.
 *
 * @param inputs the variables that it depends on
 * @param formulaFactory gives the function from the inputs' decoded values to whole Unix
 *     milliseconds, or to NaN. It may have state, and is applied to the readings in order
 */
record TimeRule(
    String description,
    List<SourceVariable> inputs,
    Supplier<ToDoubleFunction<double[]>> formulaFactory) {
  static final double MILLIS_PER_DAY = 86_400_000;

  /** The years 0000 to 9999. Times outside them come from undeclared fill values. */
  private static final double MIN_MILLIS = -62_167_219_200_000.0;

  private static final double MAX_MILLIS = 253_402_300_799_999.0;

  static TimeRule create(
      String description, List<SourceVariable> inputs, ToDoubleFunction<double[]> formula) {
    return new TimeRule(description, inputs, () -> formula);
  }

  static TimeRule ofConstant(FileTime time) {
    long millis = Instants.roundToMillis(time.instant());
    return create(time.toString(), List.of(), _ -> millis);
  }

  /** Returns the rule that gives the decoded values of {@code variable} unchanged. */
  static TimeRule ofValues(SourceVariable variable) {
    return create(variable.path(), List.of(variable), values -> values[0]);
  }

  static boolean isInRange(double millis) {
    return millis >= MIN_MILLIS && millis <= MAX_MILLIS;
  }

  /** Returns a formula for one pass over the readings, which gives NaN for a time out of range. */
  ToDoubleFunction<double[]> createFormula() {
    ToDoubleFunction<double[]> formula = formulaFactory.get();
    return values -> {
      double millis = formula.applyAsDouble(values);
      return isInRange(millis) ? millis : Double.NaN;
    };
  }

  /** Returns this rule with an input that only adds its dimensions to the readings. */
  TimeRule withFurtherInput(SourceVariable input) {
    return new TimeRule(
        description, Stream.concat(inputs.stream(), Stream.of(input)).toList(), formulaFactory);
  }

  ReadingSpace extendSpace(ReadingSpace space) {
    ReadingSpace extended = space;
    for (SourceVariable input : inputs) {
      extended = extended.extendByTime(input);
    }
    return extended;
  }

  /** Evaluates the rule along only those axes of {@code shape} on which an input varies. */
  PackedColumn evaluate(Shape shape, List<PackedColumn> columns) {
    if (shape.getReadingCount() == 0) {
      return PackedColumn.ofTime(new long[0], Strides.PER_TILE);
    }
    Strides[] strides = columns.stream().map(PackedColumn::strides).toArray(Strides[]::new);
    double[][] decoded = columns.stream().map(PackedColumn::decodeValues).toArray(double[][]::new);
    int layerCount = 1;
    int rowCount = 1;
    int columnCount = 1;
    for (Strides input : strides) {
      layerCount = input.layer() == 0 ? layerCount : shape.layerCount();
      rowCount = input.row() == 0 ? rowCount : shape.rowCount();
      columnCount = input.column() == 0 ? columnCount : shape.columnCount();
    }
    long[] times = new long[layerCount * rowCount * columnCount];
    double[] values = new double[decoded.length];
    ToDoubleFunction<double[]> formula = formulaFactory.get();
    int index = 0;
    for (int layer = 0; layer < layerCount; layer++) {
      for (int row = 0; row < rowCount; row++) {
        for (int column = 0; column < columnCount; column++) {
          for (int input = 0; input < values.length; input++) {
            values[input] = decoded[input][strides[input].getElementIndex(layer, row, column)];
          }
          double millis = formula.applyAsDouble(values);
          times[index++] = isInRange(millis) ? (long) millis : PackedColumn.MISSING_TIME;
        }
      }
    }
    return PackedColumn.ofTime(
        times,
        new Strides(
            0,
            layerCount > 1 ? rowCount * columnCount : 0,
            rowCount > 1 ? columnCount : 0,
            columnCount > 1 ? 1 : 0));
  }
}
