# K1332: Python did not warn of values that a valid range removed

- **Found by.** A tester (a model).
- **How it showed.** xarray kept `valid_min = 0` on an anomaly, which removed the negative 45% of the values. The command line printed their count, and `Client.ingest` nothing.
- **Cause.** The counts are in the command's summary, which `--json` omits. The same held for readings without valid coordinates.
- **Fix.** `Client.ingest` issues each total as a `UserWarning`, in the command's words.
- **Not changed.** The range still applies. The file declares those values invalid, and has the bytes of a noisy retrieval near 0 whose negative
  values the producer excludes. A range that removes most values is refused already.
- **Cost.** Programs that turn warnings into errors must filter these.
- **Test.** `test_undeclared_meanings.py::test_removed_values_are_warnings`.
