# Recognizing a tile across format versions

## Problem

The catalog recognizes a repeated upload by its content hash, which covers the encoded bytes. With format 2, every rerun of an earlier ingest
would have been a conflict, and with `--replace` a new version. Worse, a rerun is how a user restores a lost tile or block
([repeated-uploads.md](repeated-uploads.md)), and that rewrites the blob under its id, so it needs the very bytes that the catalog describes.

## Options

They were compared by argument.

| Option | Outcome |
|---|---|
| Hash the source's readings instead of the bytes | Right for new tiles, but the stored hashes cannot be converted |
| Have a compute node compare the decoded values of the upload and the stored tile | Needs a readable replica, so it fails exactly when a restore is needed |
| Retry in format 1 after a conflict | `--replace` gets no conflict: it would commit a new version, and leave older snapshots unreadable |
| Send both hashes with every upload | Encodes every new file twice, for ever |
| **Ask for the stored hash, and let its length name its format** | Chosen |

A hash of format 2 starts with `02`, and so has 66 digits. With `--replace`, ingest first gets the live tile's hash. If it has 64 digits, ingest
encodes the readings in format 1, and sends those bytes if they give that hash. Without `--replace`, it looks only after a conflict, so a first
ingest makes no further request. From the first tile of format 1 on, the command looks first, so that a rerun of an archive does not send each tile
twice. A changed file pays for a second encoding once: its new version has format 2.

## The encoder of format 1

The plan was a frozen copy of the old classes. The versions differ in only five places: the index, the width table, three plane kinds with the
splits, the coarse columns, and the order within sorted chunks. So one encoder takes the format as a parameter, and tests freeze the output. On 1,500
random tiles it gave the bytes and position hashes of release 0.3.0. `VersionOneTest` pins 60 of them, and the upgrade tests repeat ingests of
0.3.0 and 0.4.0. Format 2 is now frozen in the same way: a better encoder needs a new version, or at least a new prefix.

## What else differed

| Difference | Effect | Fix |
|---|---|---|
| Column flag 4 meant "widened" in the released format 1, and "unscaled" in format 2 | Such tiles were refused as corrupt | Flags are read by version; a tile of 0.3.0 is a fixture |
| Format 2's position hasher kept the sign of a latitude that rounds to zero | Another hash for the same positions | One hasher, with the released definition |
| Repair by block read format 1's fixed records | It could not have salvaged a tile of format 2 | `PackedFields` finds the extents without the Vector API, which storage nodes lack |
| `SampleMatcher` compares chunks of the same number, and format 2 cuts over 131,072 sorted points into shorter chunks | A revision of a tile without a sample would have been accepted beside it | It compares the chunks that hold the same ranks |
| Format 2 did not try to sort dense tracks | The same, for a track that revisits its path | Both formats choose the same order |
| The fault tests' mock coordinator named no format | All their uploads would have had format 1 | It names format 2 |

One difference remains. Overlaps are estimated from 4,096 readings that are drawn in stored order, and sorted points have another order in each
format. The estimates have the same distribution, so only a share within about 1% of a threshold, or an overlap of about 0.1%, can be judged differently.
