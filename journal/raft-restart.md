# Restarting a Raft member whose disk may be empty or old

## Problem

Raft assumes that a member remembers three things: its votes, its term and its entries. A member on an
empty or rolled-back disk breaks all three, and cannot detect the second case. With the gate described
below switched off, `RestartTest` shows it: an entry is on A and B, B loses it, A is down, and B and C
elect a leader.

## Options

| Option | Verdict |
|---|---|
| An identity marker on the disk, and rejoining under a new id | Detects an empty disk, but not an old one |
| Rejoining under a new id after every restart | Needs a quorum for the change, so a whole-cluster restart never ends |
| Ratis's own rule, which ignores votes from empty logs | Misses old disks, and stops a restore onto one member |
| Treating every restart as a loss of memory, and bounding what was lost | Chosen |

Only the last was built.

## The rule

After a restart the member takes no part in Raft. It asks its peers for their term and last entry, and
derives a bound: the highest term and the most recent entry among the replies. That is valid if

- all peers replied, since whatever it promised is also known to the member that it promised it to; or
- the caught-up peers that replied intersect every quorum, and include the leader of the highest term.
  The leader is needed because it may still count a forgotten acknowledgement towards a commit.

With a bound the member behaves as if it had voted in every term up to it and held that entry. It refuses
leaders of lower terms, votes only in higher terms, and only for candidates, itself included, whose log
reaches the entry. Under the second condition it also waits until it has caught up.

Blocking votes alone, the first idea, is not enough: a member that has forgotten its term would acknowledge
a deposed leader, which could then commit. So appends and read confirmations pass the gate too.

The second condition differs from the first only with more than three members. It has one timing
assumption: a candidate that did not reply could still hold a forgotten vote, so the member first waits two
election timeouts, by when that election has ended.

`allowMissingMembers` accepts replies from a majority. It is the operator's statement that those disks are
intact.

## What Ratis needed

- **An idle leader never refills a follower that lost entries.** It does not lower the follower's next
  index below its match index. `TransportRpc` resets the match index when a reply proves the loss. Without
  that, the empty-disk and old-disk tests time out.
- **A new member that finds itself outside the configuration closes its server** at its next election
  timeout. A member with no configuration on disk therefore asks its peers first, and starts with no
  members if the group does not list it.
- **Formatting clears the snapshot directory.** The first restore silently came up empty; it now formats
  the directory before it places the snapshot.
- **An installed snapshot is not fsynced,** so `SnapshotStore` does that.

## Evidence

Each row of the restart table in `docs/catalog.md` that involves a restart is a test on real servers. Two
seeds of 200 random faults each (restart on an intact, empty or old disk; isolation) under continuous
writes lost no acknowledged command and had no term with two leaders
(`-Dtest='RestartTest#random*' -Dkelvin.faultCount=200`).

The first form of the trap's test asserted that no member reported leadership, and failed in about one run in
ten. Each failure was the isolated leader of term 1, which had not yet stepped down. The test now requires that
no new term gets a leader, and that no member, a deposed leader included, can commit or read.
