# K1203: equal values make distinct files a conflict (open)

- **Found by** a tester (a model), on a build after 0.6.0.
- **How it shows.** Two regions of different periods whose common margin is 0 throughout; two layers with equal values whose coordinate is named `soil`.
- **Cause.** The first look like consecutive files that repeat a dry step, and the second like one download with two values of `expver`.
- **No safe fix.** Those would count twice. The margin, too, counts twice if it is data and no fill value.
- **Test.** `test_tiles_that_resemble_duplicates_are_accepted`, expected to fail.
