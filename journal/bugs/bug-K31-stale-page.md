# K31: the web page shows stale state as live

- **Found by** the checks before this round.
- **How it showed.** A killed node stayed "live" for 24 s while a preview loaded. With the page's coordinator paused, nothing warned for 41 s.
- **Cause.** One loop refreshed the cluster, the query and the preview in turn, and reported only a timeout of 40 s.
- **Fix.** Each part has its own `Poller`. A refresh that fails or takes over 2 s dims its part, and the alert gives the time of the figures.
- **Cost.** A coordinator that is merely slow also dims the page.
- **Tests.** `test_dead_node_is_shown_while_the_preview_loads` and `test_stale_figures_are_dated_and_dimmed`. They assert no duration,
  which load would break (K52): the preview never arrives, and the warning must be the one that precedes the timeout.
- **Rerun.** It has no script; both tests fail on d6359ce.

## Retest

An independent tester (a model): On 61d18a1, the fix held.
