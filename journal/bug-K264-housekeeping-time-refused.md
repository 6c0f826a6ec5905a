# K264: housekeeping time refused (open)

- **Found by** an independent tester (a model), on eb023f09.
- **How it shows.** A listed text time beside a housekeeping time such as `att_time(a)` causes a refusal.
- **Cause**, from the code. `checkNoReadingTime`, of K245's fix, also throws for times that do not fit the readings. The fix stays, since K245 gave wrong times.
- **Fix.** None has been tried.
- **Test.** `tests/known_bugs/scripts/k264_housekeeping_time_refused.py`, expected to fail.
