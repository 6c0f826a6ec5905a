# Absent and unchanged

## Problem

A lookup that failed counted as "no sidecar", and a missing validator as "unchanged" (K782 to K785).

## Sidecars

The options were compared by argument.

| Option | Verdict |
|---|---|
| Every answer but 404 is an error | A bucket without listing answers 403 for absent keys, and so does every signed URL. None of their GeoTIFFs could be read |
| Take the sidecars from the prefix's listing | They sort before and after their image, on any page, and a manifest has no listing |
| **List the image's own name in S3** | Chosen. One request gives every spelling with its revision. It counts only if it has the image |
| **Otherwise compare a refusal with the answer for an impossible name** | Chosen. If they differ, the sidecar exists and the image fails |

If they are equal, no client can tell a refused sidecar from an absent one. The image is then read with a warning. To keep a right tile from being replaced in that state, the fingerprint
of a tile with sidecars spends 20 of its 64 bits on a marker and on their kinds. A field in the catalog would have needed a new feature level.

## Fingerprints

[The first design](unchanged-sources.md) omitted the release and the saved layouts, to avoid reading an archive again. That kept misread tiles after the bug was fixed. Recording only the layout
that applied does not suffice, since a new one may apply instead, and only reading the file tells. A constant that is raised with each change of a reader is easily forgotten, so the release is used.
