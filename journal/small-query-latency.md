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

The end-to-end times have not been measured again on a quiet machine with these changes.
