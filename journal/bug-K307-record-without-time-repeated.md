# K307: a record without a time is repeated at the times of a track (open)

- **Found by** a developer (a model), with the generator of [K244](bug-K244-unlisted-image-beside-track.md).
- **How it shows.** With `--lat` alone, a scalar `ssh` at a scalar `lat` is counted once per step of `roll(time)` and `sc_lat(time)`, if that is the file's only time.
  With `--variables ssh`, the file is refused until `--time` is given.
- **Cause.** The file has the dimensions and listings of a pixel's series with scalar metadata, which is repeated for every reading.
- **Fix.** None. The check of [K262](bug-K262-record-counted-per-sample.md) needs a second time. Without that condition it would also refuse such series,
  which c391550f reads correctly with the same flags.
- **Test.** `tests/known_bugs/scripts/k307_record_without_time_repeated.py`, expected to fail.
