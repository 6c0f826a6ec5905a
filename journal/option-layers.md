# One merge of options

## Problem

Five places merged flags, layouts and a source's statements, each by whole maps, and statements were passed as flags (K778 to K781).

## Options

They were compared by argument.

| Question | Option | Verdict |
|---|---|---|
| Where the layers meet | Keep them apart until a variable is decoded | Exact, but `--save-layout` needs one flat layout, which 0.6.0 must also parse |
| | Merge keys as text | `sst` and `/sst` are one variable, and `--scale 2` must hide a saved `sst=3` but not `lon=-1` |
| | **Merge once the file is open, with `VariableKeys`** | Chosen |
| A saved scale beside another one from STAC | The saved one always applies | 0.6.0 saved one item's packing as if it were a flag, and that would now silently outrank every later item |
| | **The layout lists the statement that it replaces, and does not apply beside another** | Chosen. It is the rule for a file's own scaling |
| An asset's scaling beside another one in the file | Refuse | The documents promised that STAC precedes the file, and catalogs add offsets that the files lack |
| | **The asset's applies if the type fits; one from `item_assets` or `--scenes` yields** | Chosen. Only the asset's is about this very file |

## Revisions (K870 to K877)

| Question | Option | Verdict |
|---|---|---|
| A saved time beside a stated one | The saved one, by the order of layers | It stored a tag's time of writing in place of the item's |
| | **The stated one** | Chosen. It is about this very file, and 0.6.0 took it |
| `--fill` with `--save-layout` | It adds to the saved values | A wrong value could not be corrected |
| | **It replaces those of its variable** | Chosen. A flat layout cannot state "all variables but one", so that case is refused; listing the file's other variables would drop the value for a later file's further ones |
| A saved scale that records no replaced statement, beside an item's different one | Refuse | It stopped daily jobs on datasets of 0.6.0 |
| | The saved one | Wrong where 0.6.0 copied it from an earlier item |
| | **The item's, with a warning** | Chosen, as 0.6.0 read it. A layout does not show whether its scale was a flag, so a correction saved by 0.6.0 must be saved once more |

## What had to stay

A content hash has the text of the flags, with the statements in their old merged form. With any other text, each rerun of a stored STAC item would be a conflict, so
`FileOpener.createHashedOptions` keeps that form for the hash alone.

## Wrong guess

The first guard against losing a saved scale compared keys only. It refused a file whose single variable had its own flag beside a saved scale for all variables, which an existing test showed.

## Test

`LayerModel` gives each layer any subset of two variables and "all". That is 512 combinations of three layers for each property of a NetCDF file, and 4,096 of four for a GeoTIFF's
fill values and scales, each over the file's own declarations. No built-in profile has a packing.
