# K33: the detail jumps to another user's query, and the list loses clicks

- **Found by** the checks before this round.
- **How it showed.** The detail changed to another query as newer ones arrived. A click during a refresh did nothing.
- **Cause.** Without a valid id in the address, each refresh chose the newest query. Each refresh replaced every row, so the press and
  the release of a click met different elements.
- **Fix.** The first choice is written to the address, an invalid id is an error, and the detail names the user. Rows are updated in place,
  by query id, and do not move while a link is pressed.
- **Cost.** The page no longer follows the newest query.
- **Test.** `test_later_queries_change_neither_the_selection_nor_a_click`.
- **Rerun.** It has no script; the test fails on d6359ce.

## Retest

An independent tester (a model): On 61d18a1, the fix held.
