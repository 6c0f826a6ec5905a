# K411: a measurement got another's times

- **Found by** an independent tester (a model), on 835affc9.
- **How it showed.** `rain(time1=1)` of 13 August beside `sst(time=3)` was stored at each step of `time`, from 14 July: a sum of 360 for 120.
  `/forecast/rain` got `/time` instead of `/forecast/time`.
- **Cause.** The time was chosen without regard to the selected variables. Dimensions of length 1 play no part in binding, and those of equal name and length are the same in all groups.
- **Fix.** `OtherTimes` finds each measurement's own time coordinate. It applies if all selected measurements have it; a mixed selection is refused.
  `--time PATH` skips the measurements of other times, unless `--variables` names them.
- **Failed attempts.** The first rule refused a track of one reading beside housekeeping data on another time axis. That case is now excluded.
- **Cost.** A file with several time axes needs one ingest per axis. Stored tiles must be deleted or replaced.
- **Tests.** `OtherTimesTest`.

## Retest

An independent tester (a model): On 16ad2224, the script passed, but some subsets stayed wrong (K489).

An independent tester (a model): On c5b43c87, a rerun over the cases that 835affc9 had misread gave a conflict or a refusal, and the controls kept their acknowledgements.
