# K458: midnight is missed without an exact start attribute (fixed)

- **Found by** a developer (a model), while fixing K500. It is the remainder of K485.
- **How it showed.** A track at 22:00, 23:00, 01:00 and 02:00 has a single date and no start attribute. The last two readings are a day early. So are unordered ones, and those beside a start at or near 00:00. A reading of the previous evening can likewise be a day late.
- **Cause.** The file equals one day's readings in another order.
- **Fix.** None; the file needs a date per reading. A refusal would also cover unordered daily files.
- **Failed attempts.** None.
- **Cost.** None.
- **Tests.** `tests/known_bugs/scripts/k458_midnight_without_start.py`, expected to fail.
- **Resolution.** [Layouts](../ingest-layouts.md) replaced the heuristics. Refused: the rollover modes disagree. `AmbiguousFilesTest` replaces the script.
