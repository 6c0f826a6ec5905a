# Time bounds, repeated meridians, calendars and geographic datums

**Problem.** Four kinds of ordinary file gave wrong values, although each declares what it means. Independent testers (models) found them on 4cb9b28:
monthly means stamped at the end of their bounds counted in the next month, a grid from -180 to 180 counted 26 readings for 24, `julian` dates were
13 days early, and a GeoTIFF in degrees on the Tokyo datum was 463 m off.

A constraint on every fix: a file whose readings do not change must keep its tile's bytes, or its rerun becomes a conflict.

| Question | Options | Choice |
|---|---|---|
| Which times move to the midpoint | All with bounds; only those at the upper bound; refuse | Only those at the upper bound. Any other time is inside its half-open interval already, and keeps its bytes. A reference time with an offset stays, since the offset counts from it |
| Bounds in other units | Compare the numbers; convert | Convert. xarray encodes a time and its bounds separately unless it is told their units |
| Which columns repeat | The last of an axis from -180 or 0; any column a full turn after another | Any, if all its rows have the earlier column's positions, times and values. That covers an axis from 20 to 380, an overlap of several columns and two-dimensional coordinates. An axis that was sorted in the other convention has the two columns adjacent; there the longitude becomes missing, so that no array is copied |
| The two columns differ | Drop one; average; refuse; keep both | Keep both, and warn. In a daily composite they are different overpasses, and a refusal would leave no way to ingest the file |
| `julian` | Keep it as an alias of `standard`; obey it | Obey it. IMERG's profile overrides it, also in a GeoTIFF that keeps IMERG's attributes |
| Year 0 in `standard` | Read it as 1 BC, as before; refuse | Refuse. CF has no such year in that calendar, and MATLAB's day numbers, which use it, are proleptic and 2 days apart |
| When a geographic datum is shifted | Always; if a sample of 33 x 33 positions moves over 2 m | The latter. NAD83 has shifts of up to 4.5 m in the Aleutians and 0 elsewhere; always shifting would cost every such grid its axes, 16 bytes a pixel and its hash |
| A geographic mapping that cannot be parsed | Refuse; ignore | Ignore, as before, unless it names a regional datum without a known shift |
| Stored positions beside a projection on another datum | CF's rule (the mapping's datum); WGS 84 | CF's rule, unless the projection axes give the first position more nearly without the shift. Writers do both |

**Check.** `compare_projections.py` now includes EPSG's 637 geographic 2D systems. Its first run had 3 wrong systems in every encoding, by up to 192 m:
PROJ reaches WGS 84 from Greek, Vientiane 1982 and Lao 1993 through a second datum, and the built-in table has no shift for them. They are now refused.
Two more were wrong with user-defined GeoTIFF keys (78 m and 4 m), because only datum codes of the form 6xxx were resolved.

**Wrong guess.** IMERG was assumed to be the only product that declares `julian` for Gregorian dates. Comparing tile hashes with 4cb9b28 on about 2,000 third-party files
found three more: NCEI's templates, Argo-format seal profiles and NOAA's UFS. Each has a profile now. Since others will exist, `JulianTimes` refuses a file whose start
attribute fits the Gregorian reading; a mislabelled file without a start attribute is read as it declares. An acceptance case then failed that has
IMERG's time variable without its global attributes, as a subset can. The Unix and the GPS epoch, stated in UTC as IMERG and NCEI do, therefore stay Gregorian.
A tester (a model) showed that xarray rewrites those units, so `LongName` counts too, and any other `julian` time from these epochs is refused. A subset of UFS or Argo without
its global attributes can still be 13 days late; only refusing every `julian` file would prevent that.

An independent tester (a model) then found two faults in the bounds rule. Bounds that xarray had broadcast were ignored; they are now bound by dimension.
And `cdo ymonmean` stamps each month at the end of bounds that span years, so January moved to a July. Times now stay if consecutive intervals overlap by over half,
as do totals since a forecast's start, or if the history names such an operator. One step cut from such totals has no trace of the overlap, and gets its midpoint.

**Not covered.** A GeoTIFF that GDAL made from NetCDF has no time bounds. The fold of a tripolar grid repeats a row, not a meridian, and counts twice.

**Tests.** `DeclaredGeometryTest`, `python/tests/test_declared_geometry.py`.

## The calendar `julian` needs a layout

The first version read `julian` as declared, unless a profile, the start attribute or the epoch contradicted it. But every real file that we inspected meant
Gregorian dates, and a copy that had lost those traits, as IMERG does in xarray's `resample`, became 13 days late without a message. The two meanings are
now two candidates like any others. `--calendar` replaces only the value `julian`: a saved layout must not move the dataset's other files, or admit `360_day`.
