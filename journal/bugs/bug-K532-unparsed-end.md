# K532: an unparsed end allowed a rollover

- **Found by** an independent tester (a model), on c9500255. It was in no release.
- **How it showed.** The file of K526 with `end_date` and `end_time`, or `T24:00:00`, had 12 of 24 readings a day late.
- **Cause.** An end that was not parsed counted as absent.
- **Fix.** A rollover is refused beside an attribute that is named as an end, unless an end is parsed.
- **Cost.** A track that does cross midnight is then refused too.
- **Test.** `PartialTimesTest.refusesReadingAfterEndAttribute`.
- **Rerun.** The tester's script passes. There was no independent retest.
