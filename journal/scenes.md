# Scenes of several files

## Problem

Landsat has one file per band, and an expression sees only the variables of one tile, so NDVI needed a conversion first. Commit 846ce79
[joined files by their names](unreleased/scenes.md), automatically, and gave wrong science:

| Fault | Now |
|---|---|
| It ignored the product's scaling: NDVI was 0.36 for 0.70 | The product states each band's scaling |
| A blanket `--scale` also scaled `QA_PIXEL` | Such flags are refused with `--scenes` |
| `SR_B4` is red on Landsat 8, and near infrared on Landsat 5 | Bands are named by what they measure |
| A band that arrived alone became a tile, which blocked its scene; `--replace` then dropped bands | The command names the bands, and a scene that lacks one is refused |
| A large scene became several tiles, which its id did not name | A scene is one tile, or is refused |

## Options

They were compared by reasoning.

| Option | Outcome |
|---|---|
| Join whatever files are present | Rejected: the tile's variables would depend on the state of a download |
| Read each scene's metadata file | Not built. Sentinel-2 needs it, since its offset changes with the processing baseline, and needs resampling too |
| A table of the products whose scaling is fixed and whose bands share one grid | Chosen |

Each band is read by the ordinary GeoTIFF reader, which computes its positions; they are compared with the first band's and discarded. That repeats
the projection once per band. Comparing the files' transforms instead would avoid it.

The tests write small files with the products' names, types and packing. No real Level 2 scene has been ingested, and no full-size one timed.
