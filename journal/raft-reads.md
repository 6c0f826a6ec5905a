# Linearizable reads

## Problem

A leader that has been cut off must not answer from its state, because its successor may have committed more.

## First version: Ratis's linearizable read

It passed a test that isolated the leader and expected its read to fail. The benchmark then showed a median
of 0.04 ms, which is less than a round trip between two processes.

Ratis 3.3.1 (`ReadIndexHeartbeats.addAppendEntriesListener`) sends no heartbeats if a quorum has ever
confirmed the present commit index. An isolated leader commits nothing, so it answers every read until it
steps down, or after a pause until it notices. The test had passed only because its read was the first at
that index. With one read before the isolation it failed, and it keeps that read now.

## Options

| Option | Median | Verdict |
|---|---|---|
| Ratis's read | 0.04 ms | Stale |
| An empty log entry per round | That of a commit, 1.6 to 3.7 ms | Correct, but reads would grow the log |
| A leader lease | Not built | Depends on clocks, and processes get paused |
| Asking a quorum whether its term has passed the leader's | 0.3 ms | Chosen |

No wait for the commit index is needed. Results are returned as commands are applied, on the loop that
serves reads, and leadership is announced only after all earlier terms are applied. A read joins the next
round, never one in flight, whose replies may predate it.
