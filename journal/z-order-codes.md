# Read volume: Z-order codes, bit summaries and shorter headers

## Problem

After [tile format 2](read-volume.md), the archive day was still bound by the storage links, and needed 18% fewer bytes. **These changes give 6 to 7%.**

`ReadVolumeBenchmark` ran on every 17th tile at scale 1. Seed 1 was used for development, and seed 5 only for this table. GB of that sample:

| Change, in order | Seed 5 | Gain | Seed 1 |
|---|---|---|---|
| Before | 3.558 | | 3.79 |
| Z-order codes for scattered points | 3.454 | 2.9% | |
| Bit summaries; width codes of 0 to 4 bits, and a last row of bytes | 3.351 | 3.0% | 3.54 |
| Buckets of points from 5 bytes, instead of 10 | 3.339 | 0.4% | 3.52 |

Without bit summaries the last row is 3.400, so they give 1.8% and the shorter headers 1.2%.

**Z-order codes.** Steps along a Hilbert curve need a sign and a magnitude for each coordinate, and every page restarted its 32 predictors. Points that are sorted
by the interleaved bits of their quanta have one ascending code. A column sum and a prefix sum of 32 totals chain the predictors across a page. The events' quanta take
about 9.3 bits instead of 12.5, and decode as fast: one split plane and 30 vector operations replace two planes. The index needs no flag, because `lon/coarse` is then empty.
A third or fourth level of splitting saved under 1% of the events' bytes.

**Bit summaries.** A chunk's least and greatest value cannot decide `flags & 1 == 1` if any reading has a higher bit. A third of the bytes of the night fires were chunks in
which nothing passed.

**Buckets.** Smaller ones cost 2% of the events' stored size, and 13% more time to select them.

**Encoding** scattered points takes 23 to 29% longer (199 to 246 ns a reading in the best of three runs), since each chunk is sorted again; a radix sort did not change that.
Validating them takes 12% longer. Swaths and images encode between 9% faster and 5% slower, and typically 2% slower. Tiles are 1% smaller.

## Where the other bytes go

Shares of each dataset's bytes on seed 1, counting a chunk's bytes equally for each of its readings:

| | Events | Scenes | Swaths | Tracks |
|---|---|---|---|---|
| Readings outside the box or the time range | 15% | 2% | 10% | 3% |
| Those, and readings that fail `where` or lack a value | 34% | 28% | 42% | 28% |
| Chunks that yield no reading, before bit summaries | 5% | 0% | 0.4% | 2% |

Four products, with 15% of all bytes, keep under 3% of their readings, but some of nearly every chunk. Only a filter on the storage node, or a second round trip, would save those.

## Rejected

| Option | Gain | Why not |
|---|---|---|
| Rice codes with a parameter per group | 0.45 to 0.7 bits of each noisy value, modelled on the encoder's residuals: about 3% of all bytes | Listing the unary part's set bits and combining them was estimated at 9% more scan time. Not built |
| Exponential Golomb codes for the Z-order steps | 9.0 to 9.2 bits in a model | Hardly better than the splits |
| Bands of latitude, sorted by longitude, which keep the columns independent | 9.4 bits in a model | Variables are predicted up to 0.3 bits worse |
| Hilbert order with exponential Golomb codes | 10.6 bits in a model | |
| Chunks of 4,096 points, again | None | The index grows by more than the chunks save |
| Averaging 16 rows instead of 8 | None | |

The fires' `power` takes 26.6 bits, and the entropy of its generator is about 25.2. Rice codes would save 0.6 to 0.8 of that difference.
