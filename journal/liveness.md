# Liveness

## Problem

A dead node has to be noticed in 2 to 3 s, since a failure may add only 3 s to a query. But a leader that was paused, or
a machine that runs 1,000 starved processes, must not declare everybody dead and start repairs that deepen the overload.

## Options

Each remedy was switched off by itself in `LivenessTest`, with ten nodes:

| Detector | Leader paused for 60 s | Every heartbeat 1 to 6 s late |
|---|---|---|
| Without the observed clock | All 10 counted dead | None |
| Without the extension | None | At least 7 counted dead, repeatedly |
| **Both** | None | None, and a killed node is still found |

- **Observed clock.** Silence is measured on a clock that advances by at most 200 ms per 100 ms tick, so time in which the
  leader could not receive does not count. Drivers' reports use it too.
- **Extension.** The timeout is two intervals plus 1.5 s, plus eight times the median lateness of all nodes, at most 12 s.
  A minority of failed nodes does not move the median.

A per-node adaptive detector (phi accrual) was not built: it learns only after a node has been late, and a node that
pauses often would get the longest timeout.

The price is that the real loss of most nodes looks like starvation. When 1,000 nodes fell silent together, they were
counted dead after about 14 s. One killed storage node of four took 2.2 s.

## Cost

The interval is 400 ms up to 240 nodes, and then grows to keep 600 heartbeats a second. The limit was 1,400 at first. With `HeartbeatBenchmark`
(1,000 idle nodes in one process, each with its own connection; shared machine at load 20), the leader used 0.22 cores in
the first 15 s and 0.10 to 0.12 afterwards, with no false detection. Queries at that size are not measured here.

That figure misled. On virtual machines whose traffic goes through tunnels, 600 heartbeats a second and 12 queries took 0.30 cores of the
leader's process and 0.72 of its machine, and the 1,400 of 1,000 machines took 1.6 cores. The load hardly depended on the size of the
queries, so it is the heartbeats: about 1 ms each. The lower limit delays the leader's verdict among 1,000 nodes from 2.9 to 4.8 s.
Drivers detect failures by themselves, with a longer timeout at that size.

## Failover

A new leader that counted nodes dead until it heard them would make every driver abandon its holders. So deaths are
committed, and a new leader presumes the other nodes live for readers. It grants no memory until each compute node is
heard or has timed out, or until two intervals have passed and it has heard ten for each silent one. (Without the second rule, queries
waited in the queue until 7 s after the leader and 10 of 200 compute nodes were killed together; the gain has not been measured on
machines.) It counts no replica on a node that it has not heard. A heartbeat says whether its process has
been live, which spares a new inventory; after a catalog restore that claim is ignored.

Incarnations are random, so they have no order, and the catalog rejects one that has been superseded. A delayed first
heartbeat of a process that has since died would therefore lock its successor out. The leader first calls the node with
the new incarnation, which only the running process accepts.

With a request arriving at a follower just after the fault, a query was accepted 1.4 s after the leader was killed or
paused (one run each).

## Busy nodes

The median does not move when a tenth of the messages are late. So the timeouts of the leader and of drivers also gain the larger of 10 ms per node
beyond 32 (at most 2 s) and twice the third highest recent peak of heartbeat lateness (at most 4 s). The fixed part is needed because the observed part
learns only after the first burst. In commit 846ce79's simulation, four queries had 24 evictions without this extension, and none with it; it was not
measured on separate machines. The price is that silence among 240 nodes takes 4.3 to 6.3 s instead of 2.3.

There a peak only decayed, by half in 23 s. It now also ends after 20 s without a late heartbeat, like the [allowance of a storage node](lossy-links.md),
and lateness under 200 ms is ignored. That commit also pinged late nodes, and counted two refused connections as an exit, which found a killed node in 1.1 s.
That is not included: a firewall that rejects the leader looks the same, and the handling of that case has changed since.
