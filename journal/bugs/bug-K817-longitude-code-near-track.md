# K817: A longitude code near its neighbours becomes a position

- **Found by.** An independent tester (a model), as a lead.
- **How it shows.** AIS's code 181 on a track near 180 counts at 179 W, although the valid range excludes it. 0.6.0 dropped it.
- **Cause.** It continues its neighbours, which [K801](bug-K801-stale-valid-range.md) takes for a stale range.
- **Fix.** If 181 is the only longitude beyond the range, and continues the track, the file is refused with both commands.
- **Rejected.** Refusing every single whole number also refused a track whose last point had crossed a stale range.
- **Limit.** Another code that continues a track modulo 360, such as -1 near Greenwich, has the bytes of such a point.
- **Test.** `test_longitude_code_near_a_track_is_no_position`.
