# Raft's transport, commit latency and timeouts

## Problem

A small query pays two commits. The floor is one `fdatasync` (0.38 ms) plus one round trip (0.3 ms). Raft's
connections must also need the cluster secret, and a restarted member's votes must be intercepted.

All figures are medians from `RaftBenchmark`: three processes on a shared machine with a load average
between 8 and 55 on 32 cores. Where three are given, the variants ran alternately.

## Transport

Ratis's gRPC transport with certificates derived from the secret would need a second port, certificate
generation and a hook for votes. It was not built or measured. Implementing `RaftServerRpc` over the node
transport takes one class, and reuses its handshake and TLS. Its appender has one call in flight per follower,
which batching hides: 256 concurrent commands commit in 3.8 ms.

## Ratis settings

| Variant | First 100 commits | Next 5,000 |
|---|---|---|
| Chosen | 11.9, 12.3, 11.9 ms | 3.6, 3.6, 3.3 ms |
| With metadata entries (Ratis's default) | 14.4, 14.7, 14.7 ms | 3.4, 3.6, 3.5 ms |
| With composed appends (Ratis's default) | 13.7, 11.2, 13.8 ms | 4.1, 4.6, 4.8 ms |

The guess that the metadata entry's second fsync would dominate was wrong on this disk; it costs only CPU.

## The JIT dominates

The first commits took 12 ms, and 14 ms under `-Xint`. A profile showed no hot spot: a commit crosses about
a dozen threads and much generic code, of which Ratis's metrics are roughly 15%. A coordinator that serves
300 queries a day would stay interpreted for hours.

| Variant | First 100 commits | Later |
|---|---|---|
| Neither remedy | 12 to 13 ms | 3.3 to 3.6 ms |
| `-XX:TieredStopAtLevel=1` (one run) | 16.7 ms | 3.7 ms |
| `-XX:Tier3InvocationThreshold=5` with frequent notification (one run) | 8.1 ms | 3.8 ms |
| `-XX:CompileThresholdScaling=0.05` alone (one run) | 9.1 ms | 2.2 ms |
| 1,000 empty entries on first leadership, alone | 5.3, 5.1, 5.2 ms | 3.0, 2.9, 3.7 ms |
| Both of the last two | 2.9, 2.9, 4.6 ms | 1.6, 1.7, 2.2 ms |

The last two rows ran on G1, the others on the serial collector. The empty entries cost 1,000 fsyncs in the
first seconds of a leader, and warm the followers too.

With the lower thresholds C2 then compiled nearly everything, on all three coordinators, just when a new cluster was busy. Leaving
C2 out was a loss above, where the thresholds were normal; with the lower ones it is a gain. Three alternating runs on 6 shared
cores, from start-up through 200 small queries:

| Compilers | Accepting a query, first 50 | Last 100 | CPU of three coordinators |
|---|---|---|---|
| C1 and C2 | 21.2, 19.7, 20.8 ms | 7.5, 7.5, 5.9 ms | 75, 92, 83 s |
| C1 alone | 9.7, 6.2, 6.6 ms | 5.6, 5.2, 5.1 ms | 23, 19, 22 s |

A coordinator with more than the default heap keeps C2, for the loops over a large catalog.

## Timeouts

The election timeout is 500 to 800 ms. Failover took 0.72 to 1.23 s after SIGKILL and 0.60 to 1.23 s after
SIGSTOP, in 12 trials each. Three things keep a starved machine calm: pre-vote, a follower that starts no
election if its own timer ran over 100 ms late, and no shutdown after a long pause. With three idle members and
64 spinning threads on one core there was no election in 60 s. Starvation under write load was not measured.

## Snapshots

Ratis calls `takeSnapshot` on the thread that applies entries, which would stop commits for the 5 s that 4 GB
take. The snapshot is therefore written first, in the background, and `takeSnapshot` only renames it.
