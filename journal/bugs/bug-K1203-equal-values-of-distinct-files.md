# K1203: equal values make distinct files a conflict (open)

- **Found by** a tester (a model), on a build after 0.6.0.
- **How it shows.** Two regions of different periods whose common margin is 0 throughout; two layers with equal values whose coordinate is named `soil`.
- **Cause.** The first look like consecutive files that repeat a dry step, and the second like one download with two values of `expver`.
- **No safe fix.** Those would count twice. The margin, too, counts twice if it is data and no fill value.
- **A third case**, since [K1285](bug-K1285-overlap-with-exchanged-bands.md): two sensors with an equal auxiliary time series, such as an analysis wind or the hour of day, of which one has no measurements in the overlap.
  A repetition that lacks one variable there has the same values (the test case `missing_in_second`). The rule stays, because an explicit conflict is better than a double count.
- **Test.** `test_tiles_that_resemble_duplicates_are_accepted`, expected to fail.
