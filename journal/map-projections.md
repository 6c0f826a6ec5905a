# Which map projections to trust

## Problem

Projected rasters need a latitude and longitude per pixel. Proj4J 1.4.1 is pure Java and has the EPSG table. The first guess was
that it would reject what it cannot compute. It does not.

## First comparison: GeoTIFF only

A 3 x 3 GeoTIFF for each of about 4,900 EPSG codes, inside the code's area of use, and for 29 user-defined systems on 3 ellipsoids,
was compared with PROJ through rasterio.

| Case | Largest difference | Decision |
|---|---|---|
| UTM, transverse Mercator, Lambert conformal and equal-area, Albers, stereographic, on WGS 84, NAD83 and equivalents | 1.3 m | Accepted |
| The same on older datums | Median below 1 mm; up to 570 m for about one code in six, where PROJ picks another datum shift; 4 codes differ by more than that, not investigated | Accepted and documented |
| Mercator with a latitude of true scale | 1,700 km: the parameter is ignored | Converted to a scale factor; now 3.2 m |
| Transverse Mercator's extended series on a sphere | Meaningless | The plain form is used on spheres |
| Albers on a sphere; equatorial stereographic on an ellipsoid | 9,900 km; 760 km | Refused |
| Sinusoidal on an ellipsoid | 32 km: the sphere is used | Refused |
| Equirectangular, polyconic, Cassini, Krovak, oblique Mercator | 7 km to 2,700 km for some or all codes | Refused |

Two more faults appeared only off the map.

- Changing random bytes of fixtures hung the reader. Proj4J normalizes a longitude by subtracting 360 degrees in a loop, which does
  not end for a huge value. The projection is now evaluated with its central meridian at 0, where that loop is skipped.
- It clamps longitudes to 180 degrees from the central meridian, so a Mercator image past the antimeridian, or the corner of a
  MODIS tile, would pile up on one meridian. Cylindrical maps are now wrapped first, and clamped pixels of the others are missing.

The geostationary view is computed directly, since Proj4J rejects the sweep axis of GOES.

## Second comparison: every encoding

The first comparison covered GeoTIFF only. The wrong guess was that CF mappings were then right too, since they reach the same
library. Each format built its own PROJ string, with 0 or 1 for a missing parameter, and public files came out up to 3,000 km off.

`compare_projections.py` writes 5,323 EPSG systems and 156 others in 8 encodings, and compares four points of each with PROJ 9.8.1
(EPSG 12.029). A result is wrong if it is over 2 m from PROJ's by every published datum shift.

| Encoding | d6359ce: within 2 m | Refused | Wrong | Now: within 2 m | Refused | Wrong |
|---|---|---|---|---|---|---|
| CF attributes | 2,769 | 944 | 1,334 | 4,611 | 97 | 0 |
| CF attributes and WKT 2 | 2,769 | 1,267 | 1,443 | 4,937 | 195 | 0 |
| WKT 2 | 0 | 5,478 | 0 | 4,937 | 194 | 0 |
| WKT 1 | 0 | 5,426 | 0 | 4,937 | 142 | 0 |
| ESRI WKT | 0 | 5,427 | 0 | 4,751 | 435 | 0 |
| GeoTIFF code | 4,122 | 871 | 227 | 4,265 | 896 | 0 |
| GeoTIFF keys | 4,457 | 459 | 222 | 4,894 | 183 | 0 |
| GeoTIFF ESRI keys | 4,003 | 957 | 222 | 4,907 | 210 | 0 |

Of the 3,448 wrong results, 213 were over 1 km off, and the worst 5,378 km; the median was 110 m. CF mappings got no datum shift at all.
359 systems used another published shift than PROJ's default, 15 m away at the median and 453 m at most, until each shift got its
[area of use](bugs/bug-K44-datum-shifts.md).

### Design

Every format now only collects `StatedParameters`. `ProjectionMethod` alone says which are required, and reconciles a latitude of true scale with a
scale factor, so that no combination of the two reaches Proj4J. The table above predates the EPSG supplement; docs/ingest.md has the current one.

| Option | Finding | Decision |
|---|---|---|
| Apache SIS 1.6 for WKT and projections | 4.3 MB of libraries without an EPSG database. The first WKT parse and inverse took 494 to 591 ms (3 runs). It accepted a transverse Mercator without a central meridian, so the checks for missing parameters would still be ours | Not taken. Its accuracy was not measured |
| Proj4J's parser for the PROJ strings in files | Its source swaps `+f` and `+rf`, and `+R` keeps the flattening | Own parser |
| CF attributes before WKT | pyproj drops the scale factor and origin of a one-parallel Lambert, and copies grads unconverted | WKT first; the attributes must agree with it |
| Refuse any attribute that differs from the WKT | NOAA's sea-ice record has `straight_vertical_longitude_from_pole = 135` beside `longitude_of_projection_origin = -45` | One of a parameter's names must agree |
| Require an ellipsoid in CF | Published files such as `orog_CRCM2.nc` have none, and PROJ takes WGS 84 | WGS 84 |
| Refuse every regional datum without a shift in the table | Built and measured: it refused 143 codes that agreed with PROJ, such as those on Xian 1980 | Only the 12 datums for which PROJ has a shift are refused |

### Faults found

| Case | Error | Fix |
|---|---|---|
| Polar stereographic: Proj4J's default `lat_ts` is 0, and it then ignores `k` | 3,000 km | `lat_ts=90` beside a scale factor |
| Lambert: Proj4J treats `lat_2=0` as absent | Not measured separately | The parallels are swapped |
| Transverse Mercator on a sphere with a latitude of origin; the first comparison had accepted the plain form | 8,100 km | The hemisphere comes from the footpoint latitude. Albers on a sphere gets a flattening of 1e-9 |
| The Paris meridian without a unit, in a system in grads: PROJ writes degrees for some systems | 17 km | Recognized by value |
| US National Atlas: WKT 1 and CF lose that the method is spherical | 8.7 km | Refused by name |
| Shifts in Proj4J's table with reversed rotations, or outdated | 7 m to 4.7 km | Eight datums corrected in `EpsgTable` |
| GOES's sweep axis is lost in PROJ's export to ESRI WKT | 475 m | Refused |

A sample of every eighth code missed that the new WKT reader refused Web Mercator in WKT 2.
Run the whole comparison; it takes 3 minutes with 3 processes.

### Keeping content hashes

A tile stores positions as float64, so a change of rounding turns a repeated ingest into a conflict. 32,773 files of these systems in 6
encodings were encoded by d6359ce and by this code. To make correct ones equal, Proj4J gets a named ellipsoid by name, UTM by its zone and
a latitude of true scale as such, and a CF mapping's own numbers replace their copies in its WKT. No GeoTIFF now differs by less than 2 m;
11 systems in CF still do, because a small datum shift now applies.

## Cost

A UTM scene of 5.5 million pixels takes 1.4 s on one core, 260 ns a pixel; rows are computed in parallel. Interpolating between exact
points, as `gdalwarp` does, was not tried: it would move readings near a cell's edge into another cell.
