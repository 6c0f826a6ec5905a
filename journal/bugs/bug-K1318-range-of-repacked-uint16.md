# K1318: the stale range of a repacked uint16 removed readings

- **Found by** a tester (a model), on a build after 0.6.0. It is the rest of [K1207](bug-K1207-range-of-repacked-file.md).
- **How it showed.** A uint16 that filled its type lost 38% of its values, without a warning.
- **Cause.** `StaleRanges` recognized automatic packing only in an int16.
- **Fix.** The same rule applies to a uint16.
- **Cost.** A genuine range of this kind needs `--valid-range`. Bytes are not checked, since ordinary products fill them with classes and codes, and neither are 32-bit integers.
- **Test.** `ValidReadingsTest.refusesRangeOfUnsignedValuesThatFillTheirType`.
