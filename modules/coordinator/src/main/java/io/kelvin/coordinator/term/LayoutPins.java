package io.kelvin.coordinator.term;

import io.kelvin.catalog.Catalog;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.QuerySpec;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.LongStream;

/** The file layouts that this term's readers use, apart from the catalog's active queries. */
public final class LayoutPins {
  /** Keeps the files of one layout from being released, until it is closed or the term ends. */
  public final class Pin implements AutoCloseable {
    private final String dataset;
    private final long layoutVersion;

    private Pin(String dataset) {
      this.dataset = dataset;
      layoutVersion = catalog.getFileLayout(dataset).getVersion();
    }

    public long getLayoutVersion() {
      return layoutVersion;
    }

    @Override
    public void close() {
      pins.remove(this);
    }
  }

  private final Catalog catalog;
  private final Set<Pin> pins = new HashSet<>();

  LayoutPins(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Pins the dataset's present layout. */
  public Pin pinLayout(String dataset) {
    Pin pin = new Pin(dataset);
    pins.add(pin);
    return pin;
  }

  /**
   * Returns the lowest layout version of {@code dataset} that is in use. Later readers take the
   * present layout, so the result stays a lower bound.
   */
  public long getOldestVersion(String dataset) {
    LongStream queryVersions =
        catalog.getActiveQueries().stream()
            .map(QueryRecord::getSpec)
            // A query from before feature level 3 does not name its dataset.
            .filter(spec -> spec.getDataset().isEmpty() || spec.getDataset().equals(dataset))
            .mapToLong(QuerySpec::getLayoutVersion);
    LongStream pinVersions =
        pins.stream().filter(pin -> pin.dataset.equals(dataset)).mapToLong(Pin::getLayoutVersion);
    return LongStream.concat(queryVersions, pinVersions)
        .reduce(catalog.getFileLayout(dataset).getVersion(), Math::min);
  }
}
