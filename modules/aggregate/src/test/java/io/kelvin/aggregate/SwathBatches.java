package io.kelvin.aggregate;

import io.kelvin.core.Batch;
import io.kelvin.core.Expression;
import io.kelvin.core.Query;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * The batches that a scan makes of 128 x 128 chunks of a polar orbiter's swaths. The chunks cover a
 * square region repeatedly, at random positions, and are sorted by 5-degree squares as tasks are.
 */
final class SwathBatches {
  private static final int CHUNK_SIDE = 128;
  private static final double SQUARE_DEGREES = 5;

  /** A batch without padding. An input that float32 represents has {@code floats} as well. */
  record StoredBatch(
      int block, int[] cells, double[][] inputs, float[][] floats, boolean mayBeMissing) {
    void copyTo(Batch batch, float[][] floatInputs) {
      batch.count = cells.length;
      System.arraycopy(cells, 0, batch.cells, 0, cells.length);
      for (int input = 0; input < inputs.length; input++) {
        if (floats[input] != null) {
          System.arraycopy(floats[input], 0, floatInputs[input], 0, cells.length);
          batch.setInput(input, floatInputs[input], mayBeMissing);
        } else {
          System.arraycopy(inputs[input], 0, batch.inputs[input], 0, cells.length);
          batch.setInput(input, null, mayBeMissing);
        }
      }
    }
  }

  private record Reading(int cell, double[] inputs) {}

  final List<StoredBatch> batches = new ArrayList<>();
  final int cellsPerBlock;
  long readingCount;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Query query;
  private final List<Expression> inputs;
  private final int blockSideLog2;

  SwathBatches(Query query, int blockSideLog2, int chunkCount, double regionDegrees) {
    this.query = query;
    this.blockSideLog2 = blockSideLog2;
    inputs = query.getInputs();
    cellsPerBlock = 1 << (2 * blockSideLog2);
    int squareCount = (int) (regionDegrees / SQUARE_DEGREES);
    for (int chunk = 0; chunk < chunkCount; chunk++) {
      int square = chunk * squareCount * squareCount / chunkCount;
      addChunk(
          (Math.floorDiv(square, squareCount) + random.nextDouble()) * SQUARE_DEGREES,
          (square % squareCount + random.nextDouble()) * SQUARE_DEGREES);
    }
  }

  private void addChunk(double firstLatitude, double firstLongitude) {
    double heading = random.nextBoolean() ? 0.2 : Math.PI - 0.2;
    // Pixels grow from 0.025 degrees at nadir to 0.11 at the edge of the scan.
    boolean isOuter = random.nextBoolean();
    double phase = random.nextDouble(30);
    Map<Integer, List<Reading>> readingsByBlock = new TreeMap<>();
    for (int index = 0; index < CHUNK_SIDE * CHUNK_SIDE; index++) {
      double fraction = (double) (index % CHUNK_SIDE) / CHUNK_SIDE;
      double across = fraction * (isOuter ? 4.2 + 3 * fraction * fraction : 3.4);
      double along = Math.floorDiv(index, CHUNK_SIDE) * 0.036;
      double latitude =
          firstLatitude + (along - 2.3) * Math.cos(heading) + across * Math.sin(heading);
      double longitude = firstLongitude - along * Math.sin(heading) + across * Math.cos(heading);
      Map<String, Double> variables = generateVariables(latitude, longitude, phase);
      double[] values = inputs.stream().mapToDouble(e -> e.evaluate(variables::get)).toArray();
      boolean isMissing = values.length == 1 && Double.isNaN(values[0]);
      if (!isMissing && (query.where() == null || query.where().evaluate(variables::get) == 1)) {
        long cell = query.grid().mapping().findCell(latitude, longitude);
        int row = (int) (cell / query.grid().width());
        int column = (int) (cell % query.grid().width());
        int mask = (1 << blockSideLog2) - 1;
        readingsByBlock
            .computeIfAbsent(
                (row >> blockSideLog2 << 16) | (column >> blockSideLog2), _ -> new ArrayList<>())
            .add(new Reading(((row & mask) << blockSideLog2) | (column & mask), values));
      }
      if ((index + 1) % Batch.CAPACITY == 0) {
        readingsByBlock.forEach(this::storeBatch);
        readingsByBlock.clear();
      }
    }
  }

  private Map<String, Double> generateVariables(double latitude, double longitude, double phase) {
    double cloud =
        Math.sin(longitude / 6 + phase) * Math.sin(latitude / 5 - phase)
            + 0.4 * Math.sin(0.8 * longitude - 0.5 * latitude + 3 * phase)
            + random.nextGaussian(0, 0.1);
    double haze = Math.clamp(cloud, 0, 1);
    double celsius = 28 - latitude / 4 + Math.sin(longitude / 4) + random.nextGaussian(0, 0.25);
    Map<String, Double> variables = new HashMap<>();
    variables.put("sst", cloud > 0.45 ? Double.NaN : ((int) (celsius * 200)) * 0.005f + 273.15f);
    variables.put("red", (double) (((int) random.nextGaussian(1400 + 5000 * haze, 50)) * 1e-4f));
    variables.put("nir", (double) (((int) random.nextGaussian(3500 + 3000 * haze, 50)) * 1e-4f));
    variables.put("radiance", (double) (float) Math.exp(random.nextGaussian(3 * cloud, 0.3)));
    variables.put("quality", Math.clamp(Math.rint(3.5 - 4 * cloud), 0, 5));
    variables.put("wide", Math.pow(10, random.nextDouble(-30, 30)));
    return variables;
  }

  private void storeBatch(int block, List<Reading> readings) {
    double[][] columns = new double[inputs.size()][readings.size()];
    float[][] floats = new float[inputs.size()][readings.size()];
    boolean mayBeMissing = false;
    for (int input = 0; input < columns.length; input++) {
      boolean isFloat32 = true;
      for (int index = 0; index < readings.size(); index++) {
        double value = readings.get(index).inputs()[input];
        columns[input][index] = value;
        floats[input][index] = (float) value;
        isFloat32 &= Double.compare((float) value, value) == 0;
        mayBeMissing |= Double.isNaN(value);
      }
      floats[input] = isFloat32 ? floats[input] : null;
    }
    int[] cells = readings.stream().mapToInt(Reading::cell).toArray();
    batches.add(new StoredBatch(block, cells, columns, floats, mayBeMissing));
    readingCount += readings.size();
  }
}
