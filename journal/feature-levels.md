# Feature levels

## Problem

Release 0.5.0 adds tile format 2 and kept states in query records. Until then, a release wrote its new formats from its first start, and only the
handshake's version kept older programs away. That rules out a rolling upgrade: one new client could store a tile that an old compute node rejects as corrupt.

A new field of a command is worse, since nothing reports it. An old member keeps the unknown field in the command, but does not copy it to the record. The
records' sizes then differ between members, and those sizes decide which records the next `AcceptQuery` forgets.

## Options

These were weighed by reasoning; the choice has no cost on the path of a query or an upload.

| Question | Option | Verdict |
|---|---|---|
| Where the level is | The minimum over the latest heartbeats | Falls when an old node joins, after the new format has been written. Lost at each election |
| | A key in the configuration | Files disagree, as they did on [retention](retention.md) |
| | **A command in the log, as in Kafka's `FeatureControlManager`** | Chosen. It is ordered with registrations and commits, and is in every snapshot and backup |
| Granularity | A level per format | More combinations to test, and the formats are released together |
| | **One level** | Chosen |
| Who raises it | An operator, as in Kafka | Allows a downgrade after a trial. But a forgotten command leaves the cluster on the slower tile format without any error |
| | **The leader** | Chosen |
| Dead nodes | They block the rise | One lost machine would block it until it is removed |
| | **They do not count, and are refused when they return** | Chosen. The refusal changes no file |

## What the design needed

- **The race between a rise and a registration is decided by the log.** Both commands check the other's state when they are applied. Dead therefore means
  dropped in the catalog, not the leader's view. The checks compare only logged numbers, so every later build replays them alike.
- **A member that lacks the level stops.** A rejection would be its own outcome, and it would diverge from the others.
- **Coordinators do not register.** The leader polls them while the level is below its own maximum. It needs all, or a majority once the others have been silent for 10 s.
  A new leader starts that time again.
- **A new cluster's first command is the rise.** With the poll alone, the first nodes could register at level 1 and the first uploads would have format 1.
- **A snapshot at level 1 has version 4 and no field for the level,** so release 0.4.0 can read what a new leader sends it.
- **The client learns a tile format, not the level,** in the reply that starts its uploads. It then needs no table of levels.

Result packs have no new format, so nothing there depends on the level. A restore brings back the backup's level, which then rises again.

## Rolling upgrades

| Question | Option | Verdict |
|---|---|---|
| The wire version | Derive it from the feature level | A node needs a connection to learn the level |
| | **Each side states its range in the handshake, under the HMAC** | Chosen. The server answers even without a common version, so that the client can name both ranges |
| A node's `max_feature_level` | Lower its supported range | Lowering the key after a rise would lock the node out |
| | **A separate cap in its registration** | Chosen. It delays a rise, and is ignored at admission to the cluster |

## Not done

- Releases before 0.6.0 cannot run with any other. `upgrade/test_rolling_upgrade` runs 0.6.0 beside this build, without load; under load the rolling upgrade is tested with one build and two caps.
- `raft/log-identity` is rewritten at the first start, whatever the level, so there is no downgrade even at level 1.
- At level 1, drivers still write kept states, which no record describes.
- If all old nodes are down for longer than the outage timeout, the level rises without them. Until [K1260](bugs/bug-K1260-level-rises-in-outage.md), it did so once they were dead.
