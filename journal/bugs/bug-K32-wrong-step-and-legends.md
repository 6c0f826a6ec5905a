# K32: the web page shows another step's map, and misstates legends and progress

- **Found by** the checks before this round.
- **How it showed.** Step 8 of an 8-step result showed step 0. Legends read "18 1" for counts and raw seconds for times, and did not say
  that their ends are percentiles. A cancelled query fell to 0% with no reason. "Predicted time 573 ms" stayed throughout a query of 14 s.
- **Cause.** An invalid step was replaced by 0. Units were appended as text. The status of an ended query has no progress, and reports 0.
- **Fix.** An invalid step hides both maps and states the range; any change hides them until the new ones arrive. Legends have whole counts,
  instants and the name of their range. A cancelled or failed query shows no progress, and a cancelled one says when it was cancelled.
  The plan's time is labelled as the estimate before the run; the page does not estimate the remaining time.
- **Cost.** None.
- **Tests.** `test_time_steps_and_legends` and `test_cancelled_query_has_a_reason_and_no_progress`.
- **Rerun.** It has no script; both tests fail on d6359ce.

## Retest

An independent tester (a model): On 61d18a1, the fix held.
