# When a value beyond a limit is a reading

Ranges and the limits of positions removed valid readings ([K800](bugs/bug-K800-longitudes-dropped.md), [K801](bugs/bug-K801-stale-valid-range.md),
[K802](bugs/bug-K802-value-at-limit-dropped.md)). They also remove undeclared fill codes, which must stay missing.

| Question | Option | Result |
|---|---|---|
| The tolerance | Half a packed step | Admits the packed 0 under `valid_min = 0.001` with the scale 0.01, where it is a code |
| | A hundredth of a step | Too small for a float32 scale on int32: 1,000,000 steps of 0.001 are 0.047 steps too large |
| | The rounding error of the attributes and the arithmetic | Chosen |
| A longitude beyond the limits | Wrap all up to ±720 | The int16 code -32768 with the scale 0.01 becomes 32.32 E |
| | Wrap only continuous ones | Drops lists of stations from -300 to 60 |
| | Wrap if they are continuous, or have several values within 360° | Chosen |
| A stale range on a measurement | Ignore it | The codes that the packed range excluded were unpacked too, and would count |
| | Refuse | Chosen |

The tiles of the 85 sample files and fixtures have the same bytes as with 0.6.0, with and without footprints, and the same files are refused.
