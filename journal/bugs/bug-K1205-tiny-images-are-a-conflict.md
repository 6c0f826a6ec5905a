# K1205: neighbouring images of a few metres are a conflict (open)

- **Found by** a tester (a model), on a build after 0.6.0.
- **How it shows.** Two adjacent images of 200 pixels of 2 cm are `shared_readings`.
- **Cause.** Partners may be 0.00005° apart, which exceeds such an image.
- **Rejected, not built.** A tolerance of a quarter of a pixel, as valid partners have, would accept a copy of any image finer than 20 m that was moved by half a pixel. Requiring the exact boxes to overlap
  would accept a copy of a small image or profile whose positions were rounded to 4 decimals. Either trades a refusal for readings that count twice.
- **Test.** `test_tiles_that_resemble_duplicates_are_accepted`, expected to fail.
