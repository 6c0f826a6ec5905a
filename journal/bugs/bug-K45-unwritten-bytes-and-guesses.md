# K45: Unwritten bytes counted, and guesses only warned

- **Found by.** Earlier checks of public and synthetic files (by models).
- **How it showed.** Unwritten chunks of a NetCDF byte variable were readings of 255 or -127. Dimensions, coordinates and times were guessed
  with a warning.
- **Cause.** The reader filled such chunks with the default fill value, which is data in a byte variable. TIFF's `DateTime` tag, the time of
  the image's creation, was the last resort for the time of its readings.
- **Fix.** Unwritten chunks are missing. If written chunks of that variable hold the default fill value, it may be padding, so the file is
  refused until `--fill` or a range decides. Declared dimension names are used, a variable with ambiguous ones is skipped or refused, and a
  listed coordinate pair wins. A GeoTIFF whose only time is its tag is refused until `--time` gives an instant or `TIFFTAG_DATETIME`. The latter
  is no part of the content hash, so a tile that took the tag's time gets its first acknowledgement. An instant that equals the tag stays in the
  hash, since tiles were stored with that option too.
- **What no reader can fix.** Without an unwritten chunk, a file does not record which bytes were written: the fixture `unwritten_byte.nc` has
  the same bytes as `saturated_byte.nc`, whose writer stored a reading of 255. NetCDF's conventions and Kelvin's contract both make that value
  data, and `--fill` makes it missing.
- **No bug.** The contract states that a 64-bit integer above 2^53 is rounded on entering an expression.
- **Cost.** The two refusals above.
- **Tests.** `UnfinishedFilesTest.makesUnwrittenChunksOfByteVariableMissing`, `readsPartlyWrittenFileLikeFinishedFileWithSameBytes`,
  `GeoTiffTest.usesDateTimeTagOnlyIfTimeOptionNamesIt`, `LayoutTest`.
- **Rerun.** A GeoTIFF that d6359ce ingested by its tag is refused, and gets its first acknowledgement with `--time TIFFTAG_DATETIME`.

## Retest

An independent tester (a model): On 984accf, a byte variable with the default fill value and square HDF5 arrays kept their acknowledgements, and an array with ambiguous unnamed dimensions was refused.

An independent tester (a model): On 25a9bd1, the fix held for 3 types with unwritten chunks, and the `DateTime` tag.
