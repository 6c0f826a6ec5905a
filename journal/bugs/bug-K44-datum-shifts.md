# K44: Positions on older datums were off

- **Found by.** Earlier checks of public and synthetic files (by models).
- **How it showed.** Up to 570 m from PROJ, and 4 EPSG codes more.
- **Cause.** CF mappings got no datum shift, Proj4J's table has wrong, outdated and absent shifts, and it has one shift per system, where ED50,
  NAD27 and others have one per region.
- **Fix.** Every encoding resolves its shift; eight are corrected; a datum whose shift is unknown is refused. `generate_regional_shifts.py`
  records which shift PROJ chooses where, and each pixel gets that of its position. The system's own shift applies outside every region, and
  where it is within 2 m of the regional one, so that tiles that were right keep their hash.
- **Failed attempts.** PROJ's shift at the centre of a system's area put the North Sea's shift on Spain. No order of ED50's areas gives PROJ's
  choice, since it treats offshore areas specially; single cells precede them in the table.
- **What differs from PROJ.** Where no published shift applies, PROJ shifts nothing and so is off by the whole shift; Kelvin does not follow it.
  Near the edge of a region, PROJ's choice depends on the projection, as it compares projected bounding boxes: 9 systems differ by up to 18 m.
  In parts of Aratu, Camacupa 1948 and MGI (Ferro), and on Saba and Sint Eustatius, the generator finds no parameters that reproduce PROJ, and
  the system's own shift applies. Kelvin has no grid files, so it has the accuracy of PROJ without them.
- **Cost.** Files that were over 2 m off change their hash, and about 30 codes that were misplaced are refused. A pixel in a region with
  another shift is shifted twice; that time was not measured.
- **Tests.** `MapEdgeTest.usesRegionalDatumShiftUnlessFileStatesOne`, `ProjectedFilesTest`.
- **Rerun.** docs/ingest.md has the figures of `compare_projections.py`. The 372 projected fixtures and public files that were compared with
  61d18a1 have the same bits.

## Retest

An independent tester (a model): On 984accf, GeoTIFFs in EPSG 27700, 28992 and 31467 kept the acknowledgements of d6359ce. Their accuracy was not measured.

An independent tester (a model): On 25a9bd1, the fix held for 12 EPSG codes, within 1.4 m of PROJ.
