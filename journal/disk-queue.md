# A queue per disk

## Problem

A hard disk gives about 150 requests or 200 MB a second. Storage nodes [prefetched each range on arrival](storage-bandwidth.md), unsorted and
without a bound, so [deadlines](storage-priority.md) ordered the link but not the disk. Files were opened and read on network threads. On the
cold day, 4cb9b28 used 7% of its disks' bandwidth. A prototype without faults or tests showed that a queue with coalesced reads cut the
requests of 24 queries from 105,000 to 31,000.

Unless stated otherwise, figures are from `benchmarks/disk_queue.py`: one storage process, one emulated disk with 128 MiB of page cache, 120 files
of 16 MiB, and 16 requests pending. Each is one run of 6 s on a machine of 32 cores with a load of 120 to 190. The disk was the limit, at 150
requests a second, so rates are meaningful; CPU times are rough.

## Each option

MB/s received, and in parentheses read from the disk:

| Design | Runs of 4 MiB | 60 ranges of 30 KB in 3 columns | 16 ranges of 64 KiB in 16 tiles |
|---|---|---|---|
| 4cb9b28 | 14 (12) | 4.2 (4.8) | 9.6 |
| 846ce79 | 13 (13) | 2.4 (5.0) | 10.3 |
| The queue, loading into the page cache for `sendfile` | 95 (86) | 35 (101) | 9.1 |
| **The queue, with direct reads into buffers** | 151 (150) | 46 (130) | 9.8 |
| That, joining no gap over 4 KiB | | 3.9 (5.0) | |
| That, with 1 thread instead of 4 | 153 (151) | 45 (131) | 10.0 |
| That, with 8 threads | 151 (150) | 44 (129) | |

- The old runs were slow because Linux truncates `FADV_WILLNEED` to one device request, and `sendfile` read the rest in small pieces.
- The thread count does not matter on a disk that cannot reorder. Four leave a hung file, and background work, a thread to spare. No real disk or SSD was measured.
- Gaps between 4 KiB and 1 MiB were not measured: the emulated disk always favours the fewest requests. 1 MiB is what a real disk passes over in the time of a seek.
- A run of 4 MiB takes four reads of at most 1.25 MiB. Runs of 5 MiB reached 186 MB/s.

## The page cache splits long reads

The guess was that one `FADV_WILLNEED` of 1.25 MiB is one request. The cache's pages are physically scattered, and a request has at most 128 segments.
Python, two threads, random reads of 1.25 MiB:

| Method | MB/s | KiB per request | CPU, ns per byte |
|---|---|---|---|
| `FADV_WILLNEED` | 76 (one thread), 106, 113, 114 | 462 to 691 | 0.45 to 0.48 |
| `pread`, without and with the kernel's read-ahead | 114, 136 | 685, 840 | |
| `O_DIRECT` into ordinary pages | 66 | 424 | 0.19 |
| **`O_DIRECT` into a huge page** | 178; 190 and 193 with 1 and 4 threads | 1,131 to 1,250 | 0.07 to 0.17 |

A real disk would serve the halves of a split read without a seek, so there the gain is mostly CPU time, and indexes that stay cached. Through
the whole node, runs cost 1.1 ns per byte with direct reads and 1.5 without; the target of 0.6 is not met. The copy from the huge page to the response, and the
frame's checksum, could both go.

Direct reads never warm a cache, which would be a loss on a machine whose memory holds its tiles. The memory that the system reports does not say what one disk
gets. So `CacheBypass` watches sample pages, and bypasses the cache only after one is evicted before a quarter of the stored bytes has followed it.

Buffers are hard memory, and a stalled client can hold them until its connection closes. Closing it early would fail a paused reader's requests. Instead the
loader falls back on the page cache when its 44 MiB are taken.

## Is it cached?

| Test | Verdict |
|---|---|
| A read of one byte with `RWF_NOWAIT`, as before | It samples, and a miss starts a disk request |
| `cachestat`, as in the prototype | Not built. It needs Linux 6.5, and counts pages whose read is pending or has failed, on which `sendfile` blocks |
| **`mincore` on a mapping that is never accessed** | Exact. It is 8.5% of the process's CPU time for cached ranges of 30 KB, by `perf`: 0.03 ns per byte |

A request waits for the link first, and is tested once, when its turn comes. Only a miss goes to the disk and then to the link again. With everything cached, in two
alternating runs, ranges of 30 KB cost 0.41 and 0.56 ns per byte, against 0.86 and 0.92 for 846ce79, and 1.18 and 0.55 for 4cb9b28. The load varied too much to call that a gain.

## Shares

Each background class earns credit as a share of all the time that is charged. Charging a job's elapsed time was rejected by reasoning: a job with
eight reads pending takes eight times as much of the device as one with a single read, in the same time. So time is modelled, as 6.7 ms per seek plus 200 MB/s.

| Beside | Queries' MB/s: runs; scattered | The other's MB/s |
|---|---|---|
| Nothing | 151; 9.8 | Repair alone: 157 in pieces of 1 MiB, 186 in pieces of 5 MiB |
| Repair, in pieces of 1 MiB | 129; 8.4 | 25; 20, which is 17 and 13% of the requests |
| **Repair, in pieces of 5 MiB** | 115; 8.4 | 44; 31, which is 22 and 16%. In a further run beside runs the disk was not saturated, presumably for lack of CPU: 58 and 24 |
| A scrub of 30 TB in 14 days (10 s) | 127; 8.4 | 33; 31. [Before](scrub-period.md), it halved the queries |

The emulated disk charges a long read no more than a short one, so beside short reads repair gets less than a fifth of its requests.
Ahead of its deadline, the scrub does not use an idle disk faster than its set rate: that would read a disk without pause for its whole life.

## Stalled clients

A budget of read-ahead alone lets a few paused clients stop the disk for all. Writing off bytes by age was rejected by reasoning: on a slow link every
client looks stalled. The send window knows better, so a connection is blocked once its own window has been full for 0.5 s. `ColdReadTest` fails without that.

| Paused readers, each with 16 runs pending | The healthy reader's MB/s afterwards |
|---|---|
| 1 | 136 |
| 8 | 31 in the first 6 s, which finish the others' earlier deadlines; 76 and 91 over 12 s, since they hold the buffers |

## What the tests found

Files were opened under their directory's monitor, so that a deletion could not leave one in the cache. Consecutive tiles share a directory: their first seeks ran
one at a time, and one hung file blocked every thread. A version per key now rejects a file that was removed while it opened.

## The cold day

With whole tiles per task, 60 queries of seed 31 took 15.1 to 18.6 s and 16,700 requests, against 86.9 to 87.9 s and 104,000 for 4cb9b28, in three alternating runs.
The disks delivered about 100 MB/s each over the whole run, short of 120, and a storage node peaked at 141 to 148 MiB.

Requests are still the limit. In a trace of seed 1, 6,494 batches made 23,796 reads of 812 KB on average:

| Reads | Count | GB read | GB requested |
|---|---|---|---|
| Under 256 KiB | 4,221 | 0.4 | 0.35 |
| 256 KiB to 1 MiB | 9,970 | 6.6 | 5.6 |
| Longer | 9,605 | 12.3 | 9.9 |

Gaps were 3.5 of the 19.3 GB, and of the 15.9 GB requested, 11.8 were sent, mostly because of bucket filters. Full reads of only the requested bytes would be 12,100. That needs
longer column runs, which no queue can make.

## Not solved

- A client that stalls inside a response from the page cache can make its network thread wait, if the rest is evicted meanwhile.
- Direct reads are synchronous, and opens are serial within a batch, so a real disk gets little to reorder. Reads are not sorted by physical position across files.
- Uploads' writes are not in the queue; only [their admission](full-reads.md) waits there.
