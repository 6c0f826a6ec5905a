# K1070: wrong and hidden figures on the web page

- **Found by** a tester (a model). The page was checked in headless Chromium on a running cluster, at 1,366 and 390 pixels.
- **Cost.** `GET /v1/cluster` has the new key `time`. A long user name is cut in the list, and whole in its tooltip and in the query's section.
- **Tests.** The last five of `tests/operations/test_web_page.py`, and `PlannerTest.reasonTellsTheRejectedCandidateFromTheChosenPlan`.

| How it showed | Cause | Fix |
|---|---|---|
| Without a quorum, a coordinator that responded was said not to, in turn with the true error | The page gave up after 2 s, and a coordinator waits 3 s for a leader | A delay is ascribed to the cluster, and an error reply stays until the next is 6 s late |
| A node in maintenance was only `live` | The page ignored `maintenance_seconds` | A second badge, and a row at the top |
| With the browser's clock an hour ahead, a new query had run for 3,600 s | `Date.now()` | The leader's clock |
| A user name of 26 characters hid the progress | No cell could shrink | The name is cut, and the progress wraps |
| A tapped query opened below a phone's screen | Nothing scrolled | The page scrolls to it |
| The plan's reason rejected "replicated on 2 nodes", which was also the chosen plan | Only the placement differed | The table has that column, and the reason names the difference |
