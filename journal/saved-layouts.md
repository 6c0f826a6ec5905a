# Saved layouts

## Problem

Ingest refuses a file that has two interpretations. The user's answer must outlive the command: a nightly script on another host has to run unchanged afterwards.

## Where a layout is stored

| Option | Outcome |
|---|---|
| A file beside the data, or in the user's home directory | Rejected. Two hosts would read one dataset differently |
| A field of the dataset's record | Rejected. A dataset exists only from its first tile, and its first file is the one that is refused |
| A table of the catalog, keyed by dataset name | Chosen. It is replicated, and in every snapshot and backup |

The catalog holds a layout as opaque JSON, so a coordinator needs no file reader, and a new key needs no new log format. The price is that HTTP accepts an
invalid layout. Ingest then fails every file of that dataset, and prints the command that removes the layout; skipping it could misread the files that it describes.

The first version listed layouts by name. A user who corrects a layout expects the correction to win, so they are now kept in order of saving. A name is a hash of
the content, which makes a repeated save harmless. The limits (64 KiB each, 64 per dataset, 8 MiB in all) are applied again at replay, so they can only rise.

## The content hash

A tile's content hash covers the text of the flags. The adopting command has more flags than the refused script, so in the obvious design the script's rerun
conflicts with the tile that the adopting command has just stored.

| Option | Outcome |
|---|---|
| `--save-layout` only saves, and ingests nothing | Right hashes, but a command named `ingest` would leave its file out |
| Leave out the flags that a saved layout states | Changes the hash of tiles that the script had stored before the layout was saved |
| Drop the flags from the hash | Every tile of an earlier release would conflict on a rerun |
| Send other hashes after a conflict | Chosen |

With `--save-layout`, a new tile's hash omits every flag that can be saved, and a conflict is retried with each subset of the flags, since an earlier release may have
stored the tile under the script's. Without it, a dataset that has layouts retries once, with no such flag. Every hash covers the tile's bytes, so a retry can only
find the identical tile. A real conflict costs those further uploads.

## Layout files as users save them

Of 25 variants of one layout file (encodings, line ends, comments, misspelt values), 13 gave the same result, 11 were refused with their cause, and one lacked a key on purpose.

## Later files that a layout does not fit

An independent tester (a model) saved a layout for one file, and then ingested variants of it. Each of these gave a wrong value with exit status 0:

| Version | Later file | Result |
|---|---|---|
| A layout applies to any file with its variables | Has its own packing, or its own epoch | A mean of 52.5 for 280.5; June 2021 read as January 2020 |
| It is skipped if the declarations differ | Lacks one of two variables with a saved fill value, or has a further variable | -999 was counted; 2,805 was stored for 280.5 |
| The same, in a GeoTIFF | Is float32, after a scale was saved for uint16 | 10 for 100 |

The first fix only moved the error: skipping a layout is as much a guess as applying it. A file that would lose a saved fill value, or a saved scale without
declaring its own, is now refused. That includes floating-point values after a scale was saved for integers, since masking with xarray changes the type without unpacking.
