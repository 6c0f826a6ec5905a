# Retention periods in the catalog

## Problem

Each leader put the periods of its own configuration file into `Expire`. One coordinator with a shorter `snapshot_retention_seconds`, from a
typing error or a template, purged replaced and deleted tiles for good within 10 s of its election.

## Options

| Option | Verdict |
|---|---|
| The first leader's values, then only a command | An upgrade's first leader can be the wrong one. An operator who raises the key and restarts would lose snapshots silently |
| The values of the last `Expire` in the log | Members upgrade from snapshots at different indexes, so they would disagree |
| The longest of all files, lowered when all agree | Keeps every old procedure. But a restore onto hosts with the template, or a single coordinator, would still shorten a period by accident |
| **Files only extend, until an admin sets the period** | Chosen. A mistake costs disk space, never data |

The leader asks all members for their values every 10 s, and needs a majority's answers, so that no single file decides the first value. Nothing expires
before then. An admin's value stops the extension: otherwise the default of a file without the key would undo it at the next poll.

`Expire` still carries the periods, so earlier logs replay unchanged. The cost is one break: a shorter value in the files no longer takes effect
in an existing cluster, and the leader logs the command that does.
