# Repair by block

## Problem

A file was a replica or nothing. One flipped bit in each of two copies, 8 MB apart, made a tile unavailable for good, although every
byte of it was intact on some disk: the first query succeeded or failed, both nodes set their files aside, and no code read those again.
At 600 TB this is the likeliest loss. After a disk fails, its repair reads the only other copy of 30 TB, and at the disks' rated error
rate one bad sector there was estimated at 13% a year, against 0.05% for a second failed disk.

## Where the damage is recorded

| Option | Verdict |
|---|---|
| A damaged replica stays in the catalog, with its bad blocks | Not built. Every rule that counts replicas (acknowledgement, trimming, drains, removal) would have to learn that a replica may be incomplete, and one that forgot would delete data. It also needs a new catalog format, and does nothing for files that a release has already set aside |
| **A damaged file leaves the catalog, as before, and the leader lists such files while a tile has no live replica** | Chosen. A replica still means a whole copy, and the existing rule, that a file is deleted only after the full count of other copies has been verified, already protects damaged files. The cost is soft state: a drain must wait for a listing, and a new leader does not know a dead node's files |

## How the tile is put together

| Option | Verdict |
|---|---|
| Write the good block into the damaged file | Not built. It needs no space, but blocks are not aligned to sectors: the write needs the unreadable page first, and a torn one damages the neighbours, which can be last copies |
| Only fail over between replicas per range | Built as well, since it is small. By itself it repairs nothing, and fails if two damaged blocks share a range of 512 KiB |
| **Assemble a new file in a draft, and rename it** | Chosen. No source changes, so a crash at any step leaves what there was |

With a lost block the result is a third kind of file, `ID-partial`. The first design replaced the quarantined file with it. That would have
destroyed bytes: a file with I/O errors can be whole once a cable is reseated, and two damaged copies of a block can later be spliced with a third.

The target reads all files, its own too, through one call that returns the bytes with a bitmap of unreadable ones. It asks every live storage
node, not only the known holders. Otherwise the unrecorded result of an interrupted salvage would be missed, and a block declared lost that is not.

A run of 700 random simulation seeds, with the fault that flips bits changed to hit every replica, lost a tile in two of them. A disk had
failed for three seconds during the salvage, too briefly for its node to count as dead. Its I/O errors were taken as final, queries were told that
the block was lost, and the next attempt was an hour away. Now a file without one readable byte counts as unreachable, and any I/O error
brings another attempt within a minute. The next 2,000 seeds found one more: a node was dead while the sources were listed, and live again when the round
ended, so its block was not looked for again. That trace also had a salvage wait 120 s for one lost message. A read now times out after 5 s,
and is repeated with the long timeout, which bad sectors need, only if its node answers a ping.

## Within a block

Two copies that are damaged in different parts of one block differ exactly there. The differing bits are put into at most 8 groups, in four
ways (by bit, sector, page and longest gap), and each choice of a copy per group is tested against the CRC32C. Linearity makes a test one XOR.

- A wrong candidate passes with a probability of 2^-32, and nothing would catch it. The tile's own CRC32C does not help: it has the same
  polynomial, so it follows from those of the blocks. The catalog's content hash is chosen by the client. So the candidates are limited to 1,024 per pair of files.
- For that reason a single flipped bit in a last copy is not corrected, although a CRC32C can locate it: a block of 128 KiB has 2^20 candidates,
  and one in 4,000 badly damaged blocks would be "corrected" to wrong readings. Nor is a cut between two adjacent unaligned overwrites searched.

That same dependence is useful elsewhere. The header's content checksum can be computed from the index alone, which rebuilds a header that is
lost in every copy, and tells the tile's index from that of another tile of the same lengths that a misdirected write left there. Without that
test, one file's header before the other file's index would have passed every check of a reader, with another tile's readings.

A first test of this expected a flipped bit in the index and a foreign file to be unrecoverable. The splice repaired it, correctly: the
two indexes were equal at that byte.

## Queries

A range spans unselected column chunks of up to 2 KiB, and was rejected if one of those was damaged. Now only the selected ones must match.
A query fails at once only if a node answered with damaged bytes, the attempt already knew the partial files, and no node is merely restarting.
Otherwise the 30 s for an unavailable tile apply.

## Measured

Two storage nodes on one busy machine, one run each.

| Case | Result |
|---|---|
| A 17 MB tile with a flipped bit in each copy, on 4cb9b28 | `data_unavailable` after 31 s, from the second query on |
| The same data directories, started with this change | Exact after 2.2 s, and both files equal to the original |
| `EIO` on adjacent pages of the two copies; on the first and the second page (a preloaded `pread`) | Exact, and both files replaced by the original |
| `EIO` on the same page of both | The error after 0.5 s, with 33 KB lost; a query of another band is exact; an ingest restores the tile |
| An index of 15.1 MB, damaged in both copies | Exact after 5.1 s. The node's peak resident memory rose from 78 to 111 MiB |

Only one copy of a block is in memory, with the differences from a second. Two copies of the largest index would not fit the heap of 40 MiB,
and neither would `TileIndex`, which copies it and needs the Vector API; hence `TileChecksums`.

## Independent test

An independent tester, a model, found that `remove-node` forgot its guard at each election. The catalog does not record damaged files, and a new
leader cannot list those of a dead node. A node with the last copy of a block was then removed without force, after which the manual lets its disk be
erased. While any tile is unavailable, a node without a current listing now needs force too. Recording the files in the catalog would be exact, at the
cost of a second kind of replica in every command that changes one.

The tester also damaged 24 tiles continuously on five real storage nodes, each node in blocks of its own, including quarantined files. Three runs (two and
three racks, two and three replicas) had 1,855 rounds of damage to a file, and 47 kills, pauses, rack outages, elections, drains with an erased disk and
restores of the catalog. Every tile ended byte for byte, and all 111 results were exact. Another 11 queries failed, all in the run with two racks: 10 while a node
with the needed block was down or starting, and one because a restore had lost its record.

Left open: once a node has been down for 15 s, such a query says "damaged on every replica" and asks for an ingest, although the node's return suffices.
With every disk full, a lost block gives the generic error after 30 s and is not in `damaged_tiles`, since no partial file fits.
