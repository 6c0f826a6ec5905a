# K1043: each fetch of a partial listed all of its pieces

- **Found by** an independent reviewer (a model), by reading.
- **How it showed.** One fetch of one piece of 10,000 allocated 363 kB, so a merge was quadratic in the size of a percentile's values.
- **Cause.** `PartialExporter` created a reader for every piece to find the requested ones.
- **Fix.** It skips blocks by their counts, and reads pieces by index. That fetch now allocates under 20 kB.
- **Cost.** None. **Failed attempts.** None.
- **Test.** `PartialExporterTest`.
