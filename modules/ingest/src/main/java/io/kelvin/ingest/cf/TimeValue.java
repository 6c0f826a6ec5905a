package io.kelvin.ingest.cf;

import io.kelvin.format.PackedType;
import io.kelvin.ingest.source.ArrayStorage;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.SourceVariable;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** Converts a value of a CF coordinate that another format has copied into its metadata. */
public record TimeValue(double value) implements ArrayStorage {
  /** Returns the attributes of a coordinate with those that it inherits from its {@code file}. */
  public static Attributes inheritAttributes(Attributes coordinate, Attributes file) {
    return TimeDeclarations.inheritFromFile(coordinate, file);
  }

  /** Returns the instant, or nothing if the coordinate {@code name} is no time. */
  public Optional<Instant> findInstant(String name, Attributes attributes) {
    SourceVariable variable =
        new SourceVariable(name, PackedType.FLOAT64, List.of(), attributes, this);
    return TimeUnits.isAbsolute(variable)
        ? Optional.of(Instant.ofEpochMilli((long) TimeUnits.parse(variable).toUnixMillis(value, 0)))
        : Optional.empty();
  }

  @Override
  public long getBufferBytes() {
    return 0;
  }

  @Override
  public BitSet read(NumericArray target, long[] shape) {
    target.fill(0, 1, value);
    return new BitSet();
  }
}
