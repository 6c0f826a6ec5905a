# K265: scalar replaces text times

- **Found by** an independent tester (a model), on eb023f09.
- **How it shows.** A numeric scalar such as `processing_time` replaces the text `time(n)` of the readings.
- **Cause**, from the code. `TimeFinder.detectRule` considers text only if there is no absolute numeric time.
- **Fix.** The order of preference only proposes a source. `TimeComparison` compares its values with those of every other source that fits the readings, and keeps it, replaces it or refuses the file. The checks of the separate branches are deleted. Sources with equal times leave the tile as it was.
- **Failed attempts.** The first version did not examine a numeric `time` at midnight, an offset along another axis, or clock fields along a dimension of steps. The generated files showed these.
- **Cost.** Ambiguous files that were accepted need `--time`; [the manual](../../docs/layouts.md#alternatives) has the rules. `inspect` and ingest decode the times that they compare, and the texts that fit the readings; that time was not measured.
- **Tests.** `TimeComparisonTest.usesFinerSource`.
- **Rerun.** The tester's case passes.

## Comparison with c391550f

A developer (a model) generated 50,303 files in memory, each with one to three sources of known times: kind by shape by name, listed or not,
with or without a start attribute. A result is right if no other source is finer. Files whose sources contradict each other were left out.

| Result | c391550f | Fixed |
|---|---|---|
| Right | 23,511 | 31,117 |
| Refused | 8,839 | 18,192 |
| Coarser than another source, or wrong | 17,953 | 994 |

Every `--time` path or instant that a refusal named was accepted. 353 right files are now refused: 311 have a varying hour and minute beside a coarser time
with seconds, and 42 list a scalar `scan_time` in seconds. 79 get another source that is right too. In the remaining 994, 59 of which were refused before, the finer source is one of these:

- An unlisted scalar with an unknown name, such as `acquired`, or in an unknown format beside a numeric midnight. It can be a production time.
- A variable with an unknown name, beside a time that already varies. It can be a measurement.
- A source with unusable units or format that adds only the seconds to calendar fields.

The 83 files of the fixtures and of the real and once misread inputs give the same tile or error with both builds.

## Retest

An independent tester (a model): On e23543c9, the original script passed. The shared comparison of times caused K352, K353, K354 and K356.
