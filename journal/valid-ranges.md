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

The first version trusted continuity among unordered points, and any two different values; a tester turned codes into positions with both ([K813](bugs/bug-K813-codes-beyond-range.md)).

These rules change no tile and no refusal among the 85 sample files and fixtures. They decode the coordinates up to twice more: in three alternating runs on a busy machine, `TileReader.read`
took 6.1 to 7.8 ms instead of 4.9 to 5.8 for an ASCAT orbit, 18.0 to 21.0 instead of 14.9 to 17.8 for a MODIS subset, and 13.6 to 14.9 instead of 10.7 to 13.2 for an AMSR2 subset.
