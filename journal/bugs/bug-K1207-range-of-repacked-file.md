# K1207: the stale range of a repacked file removed 96% of its readings

- **Found by** a tester (a model), on a build after 0.6.0.
- **How it showed.** `ncpdq` gives OISST another scale and keeps `valid_min` and `valid_max`.
- **Cause.** `StaleRanges` accepted the range of integers if one value other than 0 remained.
- **Fix.** A range that removes over 16 distinct values is refused if they are the majority, or if a scaled int16 reaches both limits of its type, as automatic packing makes it.
- **Cost.** One more pass over a variable with a range, and three if it removes values. A genuine range of this kind needs `--valid-range`. A subset of a repacked file that loses under half of its values still passes.
- **Test.** `ValidReadingsTest.refusesRangeFromBeforeRepacking`.
