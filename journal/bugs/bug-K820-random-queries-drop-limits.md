# K820: The random queries expected positions on a limit to be dropped

- **Found by.** The full suite: all three `random_queries` jobs had more readings than expected at 90 S, 90 N and 180 W.
- **Cause.** The test. Its tiles pack positions as integers with a scale of 1e-5, and -9000000 decodes to -90.00000000000001. The reference drops
  such a reading, as Kelvin did until [K802](bug-K802-value-at-limit-dropped.md).
- **Wrong guess.** That the tiles' code -999 was moved to the limits. Five tiles with that code, ingested alone, had the right counts.
- **Fix.** `random_queries/expected.py` moves positions within 1e-12 degrees of a limit onto it. The tiles, seeds and comparisons are unchanged.
