# The scrub needed 43 days for 30 TB, and years under queries

- **Cause.** Its rate was fixed at 8 MiB/s, and it yielded to queries without a lower limit.
- **Fix.** [Scrub by period](../scrub-period.md).
- **Test.** `ScrubPeriodTest`.
