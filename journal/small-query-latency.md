# The latency of a small query

## Problem

Public queries 11 and 12 have to return in about 100 and 45 ms through Python. On a quiet machine they took 108 to 111 and
51 to 58 ms (medians of 9, three runs; 32 vCPUs, 10 days of 384 x 384 tiles). Acceptance, planning, reservation and execution
together were only 55 and 33 ms of that. The rest came after the last slice, and was spent in the client.

## Trace

Query 12 on a busy machine, after the changes below, in ms from submission:

| From | To | Step |
|---|---|---|
| 0 | 7 | `POST`, with the commit of the acceptance |
| 7 | 13 | The first long poll, which returns with the plan; planning took 3.5 |
| 13 | 18 | Metadata and the xarray objects; meanwhile the reservation and sessions, 4 |
| 18 | 44 | Execution, 27: three rounds of tasks, each with an index read and a column read; merge 2, encode 1, store 4 |
| 46 | 49 | The download, beside the commit of the end |
| 49 | 51 | Decoding |

No step polls, and the metadata and the second commit are off the critical path. The scans take 7 ms on all cores together, so
what remains is about twenty hops between threads and processes.

## Experiments

The client's CPU time in ms for a finished result, least of 9, on a machine with a load average above 100. Wall times there
varied too much to rank anything. Each row includes the one before.

| Change | Query 11: 32 slices | Query 12: 12 slices | Query 02: 98 MB, float32 | Query 07: 98 MB, counts |
|---|---|---|---|---|
| Before, two runs | 43, 39 | 23, 16 | 406, 382 | 107, 109 |
| Views of the pack; `np.zeros`, and NaN only in absent chunks; the dataset built early; 8 connections | 45 | 20 | 196 | 130 |
| Plain HTTP without urllib3 | 19 | 11 | 134 | 86 |

The first guess for small results, xarray, was wrong: a profile gave it 7%, and urllib3 with `http.client` 74%, most of a
millisecond per request with the interpreter lock held. For large results the cost was `np.full`, which touched every page on one
thread before any chunk could be decoded.

**Fewer slices.** Eight slices per node balance a large query. In a small one each costs a merge, two stores, a report, a long
poll and a download. Under `auto` a slice now has at least 2^19 readings, unless memory limits it: queries 11 and 12 went from 32
and 12 slices to 3 and 1 (256 x 256 tiles). Its time was not measured by itself.

**Fewer tasks, which failed.** A minimum of 2^18 readings per task instead of 2^15 cut query 12 from 32 tasks to 5, so that one
round would do. The tenth percentile of 150 runs was 56 and 50 ms before, and 59 and 47 ms after; for query 11, 97 and 77 against 97 and
85 ms. That is noise, so the minimum stayed.

## Fewer blocks and slices

On 16 vCPUs of an idle machine, queries 12 and 11 then took 46 and 94 ms, and 9 runs were as fast as 40, so warm-up was not the limit. A slice costs the
Python client 1.5 to 2.5 ms, and a small task costs the nodes about 2 ms of CPU in four or five reads. Medians in ms, on 4 shared vCPUs:

| Floors under `auto` | Query 12 | Query 11 |
|---|---|---|
| Before | 45 | 104 |
| 2^18 readings per task | 43 | 107 |
| That, 2^22 readings per slice, and blocks of 256 KiB | 36 | 97 |

A slice now has at least 2^21 readings, and a query with less than a slice per node has blocks of at least 256 KiB. With these and the other changes of
the release, the idle machine gives 34 and 55 ms (medians of 13 and 7). **Query 12 still misses its 25 ms.** Its execution takes 18 ms, and the rest is
acceptance (5), planning and reservation (6), and the report, the commit and the download.

Nothing else in the plan's shape matters. On the idle machine:

| Variant | Query 12: tasks, nodes | ms | Query 11: tasks, nodes | ms |
|---|---|---|---|---|
| As built | 29, 4 | 34 | 75, 4 | 55 |
| Two more tasks in flight per core | 29, 4 | 33 | 75, 4 | 55 |
| 2^18 readings per task | 11, 3 | 32 | 43, 4 | 59 |
| 2^19 readings per task | 6, 2 | 33 | 22, 4 | 56 |
| 2^17 per task, one more in flight, as many nodes as possible | 21, 4 | 33 | 75, 8 | 54 |

A floor on the task size also made the calibration less exact, by 22% on one synthetic query, so it failed a second time. Returning from Python before the
final commit was not built: the last download ends only 1 to 2 ms before it.

## A trace of every call

One run of 30 ms, on 8 shared vCPUs: acceptance 5, planning 3, reservation and sessions 2.5, the 29 tasks 9 (about 120 reads), the slice 5.5, and the report, commit and
download 5. Of the slice's time, about half is storing the pack.

A floor on the task size failed a third time. In 48 alternating runs the medians were 30.0 ms as built, and 27.5, 28.1 and 26.6 ms with 2^17, 2^18 and 2^19 readings; more
slices gained nothing. But with a floor of five times a task's overhead, `CalibratorTest` mispredicts an unseen query by 31%, and the target would still be missed. Keeping
new packs in memory would save about 2 ms, and planning during the acceptance's commit 3; neither was built.
