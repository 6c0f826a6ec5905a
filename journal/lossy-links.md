# False deaths and resignations on congested storage links

## Problem

[Half an hour on lossy links](unreleased/recovery-time.md#half-an-hour-on-lossy-links) had about 100 false deaths and 21 resignations. `benchmarks/lossy_links.py` reproduces both
in network namespaces, down to the message "reaches 5 of the sampled nodes, and coordinator-2 reaches 7". With 3 storage nodes and 15% loss there were only 2 deaths in 120 s, so it has 2 and 25%.

`ConnectivityMonitor` was the suspect, but it and the failure detector shared one cause. Both took 0.8 or 2.3 s of silence as evidence, and three lost
packets in a row take that long. The [extensions](liveness.md) follow the median node or the third latest, so two congested nodes among seven
got none. A false death also erased the node's lateness.

## Options

| Option | Verdict |
|---|---|
| An answered ping keeps a node live | Rejected. A node with a failed disk stops its heartbeats on purpose, and still answers |
| The node reports its heartbeats' round trips | Rejected. Every election would look like congestion |
| Resign only after two comparisons | Rejected. It adds 1 s to a real partition, and does nothing for the deaths |
| **A storage node's own lateness extends its timeouts** | Chosen |

The allowance is eight times the peak lateness, at most 12 s, and halves in 30 s. Lateness under 200 ms is ignored, since no retransmission is that
quick. A per-node timeout was [rejected earlier](liveness.md), because a node that pauses often gets the longest one. That still holds for compute nodes. A storage
node's late death costs little: readers hedge by themselves, uploads avoid late nodes, and a killed process is found by its refused connections.

## Measurements

Counts in 120 s, on a shared machine at a load of 60 to 130. The first and last columns alternated; one earlier run of the old version had 9, 4 and 41.

| | Before | The allowance, one run | And half of its median for reads |
|---|---|---|---|
| False deaths | 6, 2, 6 | 0 | 0, 0, 0 |
| Resignations | 2, 2, 1 | 0 | 0, 0, 0 |
| Degraded compute nodes | 0, 0, 1 | 1 | 0, 0, 0 |
| Evictions | 32, 51, 40 | 25 | 10, 14, 12 |
| Failed queries, of 4 | 1, 0, 0 | 1 | 0, 0, 0 |
| MB read | 168, 174, 143 | 113 | 197, 199, 209 |

The middle run had twice the tiles, and its drivers already waited longer before an eviction. That was not enough: one late ping still failed all of a reader's calls to that storage node. Readers
and the compute node's storage check now get the extension with their heartbeats.

## What differs now

The measurements above are from commit 846ce79, with its `benchmarks/lossy_links.py`, and were not repeated.

- The leader does not probe for refused connections, so a storage node that is killed while it has an allowance is dead after up to 14.3 s, not 1.1 s.
  `LivenessTest` allows that, where 846ce79's allowed 5 s.
- The allowance ends after 20 s without a late heartbeat. With the half-life alone it would be about 6 s half a minute after an overload, when
  `LivenessTest` requires a killed node to be found within 3 s.

## Limits

- The remaining evictions are of compute nodes whose reads failed while another's succeeded. They lose partials, where giving the node no tasks would do.
- The first late heartbeat has no allowance, and neither has any node under a new leader.
- Lossy links of compute nodes were not tried.
