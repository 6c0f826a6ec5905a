# K715: a coordinator that cannot store its vote never stands again

- **Found by** an independent tester (a model).
- **How it showed.** A follower's disk was full for 5 s during an election, and the cluster had no leader afterwards.
- **Cause.** Ratis 3.3.1 raises the term and then writes it. If that fails, a candidate's thread ends, and a follower keeps the term in memory.
- **Fix.** Twice a second the member compares its term with the stored one, under the monitor that Ratis holds for both steps, and stops if they
  differ. A timeout on a candidate's silence was rejected: it would also stop a member whose fsync is slow, and miss a follower.
- **Cost.** The monitor is taken only while the two differ.
- **Test.** `DivergenceTest.memberThatCannotStoreItsTermStops`.
