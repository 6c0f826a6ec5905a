# K244: an image with an unlisted pair is skipped beside a listed track (open)

- **Found by** a developer (a model), in the comparison of [K226](bug-K226-pixel-at-track.md#second-fix).
- **How it shows.** If `vmax` lists `storm_lat` and `bt` does not list `nav_lat`, only `vmax` is ingested, at its correct positions. A warning names the other pair.
- **Cause.** Among pairs without plain names, a listed one is preferred.
- **Fix.** None has been tried.
- **Test.** `tests/known_bugs/scripts/k244_unlisted_image_beside_track.py`, which is expected to fail.
