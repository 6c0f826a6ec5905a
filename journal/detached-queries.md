# Detached queries and resumed downloads

## Problem

`kelvin query` cancels its query when it is interrupted or loses its connection, and no command fetched a result by id.
A download that failed near its end started again.

## Resuming

The files alone do not say which slices are complete, and after a power cut any of them can be truncated.

| Option | Outcome |
|---|---|
| Keep each slice pack as a file, and assemble at the end | Rejected: twice the disk space and twice the writes, for results of up to 256 GiB |
| A journal that is synced after the data of each slice | Rejected: a sync per chunk file |
| An unsynced journal with each chunk's checksum; a resumed download reads the chunks back | Chosen. It needs no order of writes, and also finds a file that was damaged in between |

The options were compared by reasoning. The directory is named after the query and the plan hash, so a result that was recomputed under
another plan starts again. Slices are verified by the download threads, so the reading overlaps the transfers of the missing ones.

Commit 846ce79 had this design before results had explicit chunks of zeros. That conversion only writes absent chunks, so a chunk that
its interruption had truncated would have been published. A resumed download therefore deletes every file that its journal does not list.

The directory's name follows from the output's, and is predictable. It has mode 700, and a link or another user's directory is refused.
