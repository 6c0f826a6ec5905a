# K817: A longitude code near its neighbours becomes a position

- **Found by.** An independent tester (a model), as a lead.
- **How it shows.** AIS's code 181 on a track near 180 counts at 179 W, although the valid range excludes it. 0.6.0 dropped it.
- **Cause.** It continues its neighbours, which [K801](bug-K801-stale-valid-range.md) takes for a stale range.
- **Open.** `--fill lon=181` avoids it. A refusal must not cover a position that rounding puts just beyond its range.
- **Test.** `test_longitude_code_near_a_track_stays_missing`, expected to fail.
