# Decoding JPEG 2000

## Problem

Sentinel-2 is distributed as JPEG 2000: lossless, 15 bits, in tiles of 1,024 pixels, located by GMLJP2. The samples were 49 bands, previews and masks of one Level 2A product.

## Options

CPU seconds for its band B04 at 20 m (30 million pixels, 19 MB), on a shared AMD EPYC at a load of about 60:

| Option | Seconds | Result |
|---|---|---|
| `jai-imageio-jpeg2000` 1.4.0 | | It fails on the sample with "File too long". Its JJ2000 code, which `edu.ucar:jj2000` has too, is licensed only for conforming products, which does not suit an Apache distribution |
| OpenJPEG 2.5, as `opj_decompress` | 7.1, one run | A native library that the user would have to install |
| A decoder of our own | 10.1, 9.0, 8.8 | Chosen. It decodes a tile's code-blocks on all cores |

The decoder has only the reversible wavelet. The irreversible one is computed in floating point, so its integers can differ between decoders, and no comparison could be exact.
GDAL writes it by default: the other product among the samples had been shrunk that way, and is refused.

The whole ingest of that band took 23 s on three cores, and that of the 10 m band 60 s, 3.6 GB of memory and 438 MiB per replica. Decoding is about a third of the client's CPU time.

## Scaling

From processing baseline 04.00 on, reflectances are stored with 1000 added, and the band's file does not say so. Reprocessed products have the offset for old dates too, so the date cannot decide.

| Option | Result |
|---|---|
| Store the numbers, as GDAL reads them | A dataset silently mixes both conventions |
| Read `MTD_MSIL2A.xml`, four directories above | It needs further requests and staging for remote files |
| The baseline in the product's name, within the path; otherwise a refusal | Chosen. It is the same for directories, archives and URLs. It assumes the constants -1000 and 10000, so baselines from 06.00 on are refused |

## Checks

Every value of the 49 files equals GDAL's. The tests generate all five progression orders, with offsets, precincts and layers. `opj_compress` 2.5.4 aborts on one such image, with tiles of 52 x 67,
so they use 61 x 75. Every truncation and two changes of every byte of a small file give a named refusal or a tile.
