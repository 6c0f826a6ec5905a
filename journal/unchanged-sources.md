# Skipping unchanged sources

## Problem

Rerunning a directory cost 80% of its first ingest, because a tile's identity is a hash of its encoded bytes. An archive that grows daily needs a
test that reads no file.

## Where the state is kept

| Option | Verdict |
|---|---|
| A file on the client | Wrong after a deletion, a restore, or an ingest from another machine |
| The size and time in the tile's immutable record | A touched file, and every tile of an earlier release, would be read on every run |
| A field of the upload, and a command when a repeated upload changes it | A Raft commit for each tile of a rerun, in the path that decides on duplicates |
| **A mutable column of 8 bytes, which the client sets in batches after the acknowledgements** | Chosen. The upload is unchanged, and a lost batch only costs one more read |

The fingerprint is a hash of the size, the ETag or modification time, the same for each sidecar, and the options. It is taken before the file is read, so a change
during the read gives another one. It first omitted the location, so that a moved directory was still skipped. An independent tester then lost `002/data.nc`, which had the size and time of `001/data.nc`. It omits the saved layouts and the release: either
would make one command reread an entire archive.

## Measurements

100,000 NetCDF files of 12 readings on tmpfs, and a local cluster, on 32 cores that other work shared. Single commands:

| Command | Seconds |
|---|---|
| First ingest | 48 |
| Rerun | 35 |
| `--skip-unchanged` | 10.0, 10.2, 8.7 |
| The same from a manifest on standard input | 7.6 |

About 47 of the 58 core-seconds are system time, presumably for the twelve possible sidecars of each file, which do not exist.

## The client's memory

The tiles in flight were already limited to 2 GiB. The 29 GB of resident memory were garbage: the parallel collector grows the old generation to half of the
machine before it collects. A fixed maximum of 4 GiB would refuse large files that earlier releases read, so by default the client instead collects when the heap would pass 4 GiB.
The 96 `events` files of the archive day then take 5.3 GB of resident memory. `--memory` sets a strict maximum.

## Downloads and archives

The readers need random access, so a source is staged in a temporary directory, and not read by ranges. That costs disk, but no request per chunk, and sidecars and
members work as in any directory. An archive is extracted whole before its first member is read, so a truncated one adds no tile.

Commons Compress takes a tar file that is cut between two members for a complete one, and does not verify a zip member's checksum; `Archives` checks both. The AWS SDK's
default chain asks the instance metadata address, which off EC2 belongs to someone else, so that is an opt-in.
