package io.kelvin.ingest.cf;

import io.kelvin.ingest.source.ArrayStorage;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.TextArray;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;

/** An array of float64 values, each of which is parsed from a string. */
interface ParsedText extends ArrayStorage {
  TextArray text();

  double parseValue(String value);

  @Override
  default void checkSupported() {
    text().storage().checkSupported();
  }

  @Override
  default long getBufferBytes() {
    return text().getByteCount();
  }

  @Override
  default BitSet read(NumericArray target, long[] shape) {
    IntFunction<String> strings = text().read();
    Arrays.setAll((double[]) target.values(), index -> parseValue(strings.apply(index)));
    return new BitSet();
  }
}
