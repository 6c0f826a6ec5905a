# K1309: monthly steps from a local midnight were no months

- **Found by** an independent tester (a model).
- **How it showed.** `P1M` from `2026-03-01T00:00+09:00` to June gave four steps of 28, 31, 30 and 3 days, without a warning.
- **Cause.** Steps are added in UTC, as documented, and that start is 28 February there. The Python client also converted to UTC before it sent a time.
- **Fix.** A new query is refused if its edges in UTC differ from those in the start's zone. The message gives the start in UTC, which keeps the old steps. Python sends the offset.
  Accepted queries and their results parse as before.
- **Regression.** A second tester found that the download of such an accepted query as NetCDF was refused too. `OutputFormat` now leaves the checks of new queries to the cluster (`OutputFormatTest`).
- **Rejected, untried.** Adding the months in the start's zone. It would silently change a documented meaning, and needs a language version and a feature level.
- **Cost.** Local months from such a start need one query each. A client of 0.6.0 for Python still sends UTC, and gets those steps.
- **Test.** `test_months_that_depend_on_the_zone_are_refused` fails without the fix.
