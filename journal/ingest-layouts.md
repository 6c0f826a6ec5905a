# Ingest by layout

## Problem

Ingest chose a file's position and time by ranking names and plausible values. Thirteen classes with about 4,700 lines did that, and each rule that
fixed one misread file misread or refused another: K301, K307, K365, K431, K456, K458, K459, K502, K504, K505 and K529 were all open at once.
Most were pairs of files with the same structure and different right answers, so no further rule could have closed them.

## Options

| Option | Outcome |
|---|---|
| More ranking rules | Rejected: it is how the bugs arose |
| Declarations alone | Rejected: 10 of the 15 real sample files combine variables or have several pairs |
| Keep the heuristics as suggestions | Rejected: users would paste the guess |
| Enumerate, dismiss by declarations and equality, otherwise refuse; products as data; a layout saved once | Chosen |

`LayoutResolver` merges options, a saved layout and profiles, and leaves the rest to `PositionAlternatives` and `TimeAlternatives`. Its result is
the only input of `CfTilePlan`. A composite time is one string (`date:P,time_of_day:P,rollover:on_decrease`), so it needs no new flag, and the options'
text in the content hash keeps its form. Profiles and saved layouts stay out of that text.

## Method

Two differential runs against release 4cb9b28 drove the work. Both found faults that the new unit tests did not.

- **Third-party files**, 2,035 from public test repositories, of which the release reads 800. The tile's SHA-256 was compared. The first run had 725
  identical. After the fixes below and further profiles, 779 were. 14 more differ by the intended midpoint of time bounds, 4 are GDAL conversions that are now refused,
  and the rest are small differences or refusals in unusual files.
- **The release's in-memory test files**, 2,252 distinct pairs of a file and options, replayed on the new code:

| Release | Now | Cases |
|---|---|---|
| Reads | The same readings and variables | 1,281 |
| Reads | The same positions and times, other variables (such as a second pair's coordinates) | 151 |
| Reads | Refuses, and a printed candidate gives the release's readings | 355 |
| Reads | Refuses without such a candidate (mostly a month under an unlisted name) | 24 |
| Reads | Another pair or time, with equal values or within a second | 3 |
| Refuses | Refuses | 384 |
| Refuses | Reads | 54 |

`layout-cases.jsonl` keeps 382 of the cases whose tests were deleted. Each expected reading in it is the release's.
33 files that xarray derived from a grid and a swath (steps, pixels, stacks, climatologies, forecasts) were compared too.

## What failed

- **The rules as first written refuse ordinary files.** Links alone cannot dismiss `sat_lat(line)` beside `lat(line, pixel)`, a wave period in
  seconds at stations, or `year` beside the time that it repeats. Three dismissals were added: a coarser or exempt pair beside a plain or linked one; a value
  per station beside a time axis; and a variable that restates the chosen time in a known encoding.
- **The restatement test ignored real times.** Its tolerance of one second was applied to the encoding "millisecond of the second", so every value below
  1,000 matched, and an hour per reading was dismissed beside the start attribute. The replay showed it as 23 different and 105 newly read cases. An encoding
  now applies only to its own units, within one unit.
- **"Constant wherever the chosen time is" dismisses too much.** It holds for an hour beside one date per reading, and for a constant offset beside a single
  time. Neither is dismissed now.
- **A word list cuts both ways.** `lst` exempted local solar time, and with it `lst_dtime`, an offset of land surface temperature. Quality flags named
  `latitude_qc` formed a second pair. A measurement named `second` is still taken for a calendar field, which causes a refusal.
  `local_time` exempted a grid's only time axis, so that the start attribute applied; an axis is now never exempt.
- **A scalar's link means nothing in one direction only.** Ignoring it let `acquired(level)` replace a listed scalar `time`. A marked scalar now
  remains an alternative to a time that is only listed.
- **Comparing broadcast arrays ran out of heap**: 1.2 million times against 366 days of a climatology. An axis of components is now dismissed by its shape,
  and a comparison has at most 2^25 values.
- **Equal times still need an order.** XIOS writes `time_instant` and `time_counter` with equal values. The one that is not the time becomes a variable,
  so the other order changes the tile's bytes and makes a rerun a conflict.
- **A saved layout replaced what later files declare.** A saved `--scale` rescaled a file with its own packing, and saved time units replaced a CF epoch.
  The layout now records the packing, units and links that it replaces, and does not apply to a file with others.

## Independent test

An independent tester (a model) wrote about 690 files with xarray, CDO and GDAL, and compared their readings with xarray's or rasterio's and with those of 4cb9b28. It also compared
the two versions on 608 subsets of real files, and on 1,984 sample files. The comparison with the release found the most, since it needs no expected value.

| Finding | Outcome |
|---|---|
| An exempting word removed a file's only time axis, and the start attribute applied | Fixed |
| An offset was ignored for its `standard_name`, or for units such as `seconds since start of granule` | Refused |
| That fix refused single steps of HYCOM, whose `tau` is in `hours since analysis`. One step of GFDL's averages was refused too | A profile each |
| One variable of IMERG, saved by xarray, lost the attributes that its profile matched, and was 13 days late | `julian` needs a profile or `--calendar` |
| An offset that the user has added to `time` was added again | Refused per line. A single row or pixel of GHRSST cannot be told from the product's. TROPOMI's reference is a midnight, which its profile states, so a time that is its offset after one is read alone, and any other is refused |
| A scalar step beside a duration per station, or beside a second time without attributes, is refused; the release read it | Open: the printed command settles it |

## Cost

A file with calendar fields or an offset, and without a profile, needs its printed command once per dataset. A file with both calendar fields and a CF time
that is not named `time` no longer stores that time as a variable too, so its rerun needs `--replace`.
