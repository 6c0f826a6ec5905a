# K533: a sorted track that ends at midnight was a day late

- **Found by** an independent tester (a model), on c9500255. It was in no release.
- **How it showed.** The track of K527 with an end at midnight, or none, had 12 of 13 readings a day late.
- **Cause.** Only an end after midnight was compared.
- **Fix.** An end at midnight counts. Without one, any time of day that may be on the previous evening is refused.
- **Cost.** A daily file that starts just before midnight and has no end needs `--time`.
- **Test.** `PartialTimesTest.refusesReadingAfterEndAttribute`.
- **Rerun.** The tester's script passes. There was no independent retest.
