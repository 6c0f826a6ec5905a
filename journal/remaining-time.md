# The remaining time

The page showed only the time that was predicted before the run. The measurements below were made on commit 846ce79.

## The estimate

The leader computes it in `RemainingTime`, so the page and both clients show one number. We recorded the status of 14 queries of 1.6 to 8.8 s
every 0.1 s (costly conditions, a large grid, and bursts of four; three one-core compute nodes without warm-up, on an overloaded machine).
Each estimator was then compared with the true remaining time at each tenth of each query: 126 samples. Errors are factors.

| Estimator | No estimate | Median | 90th percentile | Worst |
|---|---|---|---|---|
| The planner's prediction minus the run time | 48 | 2.87 | 25.3 | 153 |
| **The mean rate so far; the prediction below 2% of progress** | 7 | 1.87 | 4.0 | 9.2 |
| The same, with the prediction below 10% | 9 | 1.84 | 4.0 | 22.0 |
| The same at 2%, corrected for the age of the driver's report | 11 | 1.71 | 3.6 | 12.6 |
| The rate in the latter half of the run time | 14 | 1.73 | 4.5 | 19.0 |

We expected the recent rate to win clearly. It does not, and like the correction it needs state on the leader, so the mean rate stays.
It was too high in 82 of its 119 estimates. Outside these samples, a query behind another showed 105 s at 2%, while its near twin
showed 5 s at 36%. Two likely causes remain: progress counts only finished tasks and slices, with equal weights, and the estimate does not
know when other queries will end. Queries of minutes were not measured.

The merged estimator takes the run time from the driver's report, like the progress, so that it needs no clock on the leader. A later driver's report
lacks the time of the work that it has adopted, so there is then no estimate. This variant was not measured again.
