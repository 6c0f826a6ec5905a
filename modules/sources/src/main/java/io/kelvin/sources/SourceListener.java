package io.kelvin.sources;

import io.kelvin.core.KelvinException;

/** Receives the entries of a manifest or catalog, as they are read. */
public interface SourceListener {
  void addEntry(SourceEntry entry);

  /** Reports a line, item or page that is left out; the listing goes on. */
  void addFailure(String name, KelvinException failure);

  void addWarning(String name, String warning);
}
