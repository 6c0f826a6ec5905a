package io.kelvin.sources;

import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Corrects a defect of Commons Compress: after a long name, it reads the extension records of a GNU
 * sparse map twice, and so takes the member's content for one. The second read gets an empty
 * record.
 */
final class GnuTarInputStream extends TarArchiveInputStream {
  private boolean hasReadSparseMap;

  GnuTarInputStream(InputStream input) {
    super(input, "UTF-8");
  }

  /** The library also reads the member's header in this method, including its sparse map. */
  @Override
  protected byte @Nullable [] getLongNameData() throws IOException {
    byte[] name = super.getLongNameData();
    TarArchiveEntry entry = getCurrentEntry();
    hasReadSparseMap = entry != null && entry.isOldGNUSparse() && entry.isExtended();
    return name;
  }

  @Override
  protected byte @Nullable [] readRecord() throws IOException {
    if (hasReadSparseMap) {
      hasReadSparseMap = false;
      // A record of only zeros would end the archive. The last byte of a sparse map is padding.
      byte[] emptyMap = new byte[getRecordSize()];
      emptyMap[emptyMap.length - 1] = 1;
      return emptyMap;
    }
    return super.readRecord();
  }
}
