# K1045: after a tiny first query, predictions were hundreds of times too long

- **Found by** an independent tester (a model), who saw 203 s predicted for 1,024 readings.
- **How it showed.** On a new cluster, the third query of 1,024 readings was predicted to take 45.5 s without the warm-up and 0.69 s with it. It took 0.1 and 0.04 s.
- **Cause.** `SpeedMeter` divided the time of a tiny scan, which is nearly all fixed cost, by its few readings. Every rate of the model starts from that speed.
- **Fix.** A scan counts as at least the fixed cost of a task.
- **Rejected.** Ignoring tiny scans would leave a cluster with only small tiles unmeasured, and hence uncalibrated.
- **Test.** `SpeedMeterTest.tinyScanCountsAsTheFixedCostOfATask`.
- **Rerun.** The third query was predicted to take 1.9 s without the warm-up and 0.009 s with it, and took 0.19 and 0.09 s on a busy machine. Each figure is one run.
