# K263: unrelated scalar refused (open)

- **Found by** an independent tester (a model), on eb023f09.
- **How it shows.** A scalar such as `utc_offset`, or a listed time of `N/A`, beside a start attribute causes a refusal.
- **Cause**, from the code. `TimeFinder.isPossibleStepTime`, of K247's fix, accepts every name of a time, and does not read numbers. The fix stays, since K247 gave wrong times.
- **Fix.** None has been tried.
- **Test.** `tests/known_bugs/scripts/k263_unrelated_scalar_refused.py`, expected to fail.
