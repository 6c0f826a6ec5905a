# K535: a slow compute node keeps its slices

- **Found by** seed 467 of `CompactionSimulationTest`.
- **How it showed.** One of two compute nodes is slowed for good. The seed's queries, several of which are submitted one after another, had not all ended after the test's 600 s.
- **Cause.** Stragglers' tasks are duplicated, but a slice was always merged by its owner, and a node that advances was not evicted. The slow node took about 7 s for each of its
  slices, while the other was idle. An identical query waited for that one.
- **Wrong guess.** A hang in compaction. With a timeout ten times as long, tried once and not kept, the last query ended at 1,011 s, and every check passed.
- **Fix.** Queries [leave slow nodes](../slow-nodes.md). On the same engine and seed, the last query then ended at 493 s.
- **Failed attempt.** With a status that expired after a fixed 20 s, and one estimate of the expected time, the seed still exceeded 600 s.
- **Tests.** `ElasticityScenarios` forces the case under every seed, since any change of the engine gives seed 467 another course. The seed is back in its range.
