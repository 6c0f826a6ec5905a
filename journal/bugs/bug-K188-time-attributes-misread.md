# K188: start attributes gave way to midnight or to the date of processing

- **Found by** an independent tester (a model), on 61d18a1.
- **How it showed.** `start_date = "2020-01-05 UTC"` with a `start_time` gave midnight; after a full timestamp the clock was read as a zone; an unparsed
  `time_coverage_start` gave way to `datetime`.
- **Cause.** The two texts were joined as they stood, and the search went on after a failure.
- **Fix.** The clock is added to the date alone. The file is refused if the two disagree, if the clock is a number, or if a start that cannot be parsed would be
  replaced by a generic attribute or would lose its time of day. Another specific attribute may still replace it, so files that were right keep their hash.
  Python also passes a `time` that is false as a Boolean, such as the `datetime64` of 1970.
- **Cost.** Such files need `--time`.
- **Tests.** `TimeChoiceTest.combinesClockWithDateThatHasAZoneOrAClock` and `refusesToReplaceAnUnparsedStartWithMidnightOrAGenericDate`.
- **Rerun.** The tester's script passes.

## Retest

An independent tester (a model): On c430205, the retest led to [K191](bug-K191-agreeing-start-attributes.md).
