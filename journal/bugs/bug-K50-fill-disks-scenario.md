# K50: the scenario `fill_disks_with_results` failed in some runs

- **Found by** a run of the tests of 846ce79.
- **How it showed.** The scenario expected a query to wait for disk space, and the query succeeded at once.
- **Outcome.** It does not apply to this code, which has neither that scenario nor the unconditional eviction of results that it tested. Its cause was not
  established. K16 has another fix, with its own tests.
