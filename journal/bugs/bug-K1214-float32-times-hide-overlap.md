# K1214: float32 times hid a repeated step

- **Found by** a tester (a model), on a build after 0.6.0.
- **How it showed.** Two hourly files in float32 days since their own dates had their common step 3 ms apart, so it counted twice without a warning. 02:00 could also count in the previous hour.
- **Cause.** Times were rounded only to milliseconds, and partners need equal ones.
- **Fix.** If every time of a float32 variable is a whole minute within its rounding, and that is under 6 s, the times are those minutes.
- **Rejected.** A tolerance for partners would need one in every index and hash. Rounding each time by itself would change nearly every stored track with float32 times.
- **Cost.** The rerun of such a file is a `conflict`, which `--replace` settles. Steps that are no whole minutes, and coarser times, stay as they were.
- **Test.** `ValidReadingsTest.roundsFloat32TimesThatAreAllWholeMinutes`.
