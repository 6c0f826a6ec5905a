# Rules of Raft that Ratis 3.3.1 can break

## Problem

An independent check lost an acknowledged commit in 4 of 12 runs, with one link cut and a follower delayed inside an append
(RATIS-2644). Ratis checks an append under its monitor and writes the entries outside it. In between, the follower can vote for a
candidate that lacks them, and then still answer `SUCCESS` to the old leader. No debugger is needed: a candidate that accepts an append
first waits there for its own election thread, for up to an election timeout.

Two seeds of 200 random faults ([raft-restart.md](raft-restart.md)) had not shown it, since they isolate whole members.

## The same kind

The check also named RATIS-2761, 2906, 2645 and 2902. Their texts could not be obtained, so it is not known which rows below are
theirs, or whether one is missing. Instead the source of the election, append and snapshot paths was read against Raft's rules.

| Defect | Shown before the fix by | `SafetyGuard` |
|---|---|---|
| A vote is granted between an append's check and its write | `RaftSafetyTest`, in its one run | One lock around votes, appends and snapshot chunks, held until the reply |
| A repeated append finds its entries in the cache, and is acknowledged before their fsync | The same, with the log's writer blocked | The same lock |
| An append without a previous entry commits one entry beyond those it compared. A follower with an old disk gets such appends | The same | Caps the request's commit index |
| A snapshot chunk from a deposed leader is rejected, but its configuration is adopted | The same | Passes an empty append first, and stops if that is rejected |
| A segment that ends after an installed snapshot is kept, with its uncommitted entries below the snapshot. As a leader the member sends them to an empty follower, which applies them | The same, on three real members | Truncates at the snapshot's index if the entry there differs |
| After a snapshot is installed below the log's last entry, the log's writer expects the wrong index | Reading; `RaftSafetyTest` shows that the entry was not committed | Commits the log up to the snapshot instead |
| The snapshot handler and the thread that applies entries both write `raft-meta.conf`, which stops the member | A random run of 100 faults, and then `RaftSafetyTest` | Refuses chunks until the committed entries are applied |
| A candidate stores its next term outside the monitor, beside a request that stores another ([K1000](bugs/bug-K1000-two-writers-of-the-term.md)) | A benchmark, and then `RaftSafetyTest` | Refuses requests from a won pre-vote until the first request for a vote |
| An election's winner becomes the leader of the term that it is in by then | A copy of `LeaderElection` with a sleep of 6 s before `changeToLeader`: two members led in term 3. With the guard the late one led in term 2, which it had won | A candidate that holds a vote refuses requests until its election ends |
| A request that is built while its leader is deposed can carry a later term or commit index | Reading only | Checks leadership after the request is built |

Ratis has no injection point for the last two, so `SafetyGuardTest` tests only the guard's decisions, on a mock.

## Options

| Option | Verdict |
|---|---|
| A later Ratis | 3.3.1 is the latest release |
| Patched copies of its classes | Thousands of lines to maintain; not built |
| Checking the term again after the append | Withholds the false `SUCCESS`, but the delayed append can still truncate a new leader's entries; not built |
| Guards in the RPC layer, which is already Kelvin's | Chosen. The default appender has one call in flight per follower, so the lock is uncontended outside elections |

## Cost

Medians of `RaftBenchmark latency` in alternating runs, at a load average of 65 to 95 on 32 cores. The second column includes the syncs of
the log's directory ([K64](bugs/bug-K64-missing-fsyncs.md)). A third pair of runs did not finish under that load.

| | d6359ce | After |
|---|---|---|
| Commit | 3.85, 3.72 ms | 4.10, 4.97 ms |
| 256 concurrent commits | 18.1, 9.4 ms | 11.9, 11.2 ms |

A single commit was slower in both pairs, as it was in three pairs with the guard alone ([the first record](unreleased/raft-safety.md)). It has
not been measured on an idle machine.
