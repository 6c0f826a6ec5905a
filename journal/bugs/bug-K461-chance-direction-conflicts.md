# K461: a direction that varies within a product caused a conflict

- **Found by** an independent tester (a model), on 8b9869ab. It is a regression by the second fix of [K256](bug-K256-label-of-two-dimensions.md).
- **How it showed.** Tracks whose `doppler_frequency(record, slot)` ascends or descends by chance conflicted, as did a down and an up cast along `N_LEVELS`.
- **Cause.** Any spectral name along any dimension gave a direction, as did a single profile.
- **Fix.** A Doppler frequency, shift or offset gives none. Outside images and grids, a spectral coordinate needs a spectral dimension, and a vertical one 16 profiles.
- **Failed attempts.** None.
- **Cost.** That undoes the fix of K256 for files of fewer profiles: their levels are matched by index, as on 835affc9. Files of 16 or more down casts
  and of as many up casts still need `--assume-same-groups`.
- **Test.** `test_direction_along_track_counts_only_for_channels_and_many_profiles`.

## Retest

An independent tester (a model): On c5b43c87, the script passed. The test of a single profile is now an expected failure of K256, which is weaker.

## Resolution

The fix was [removed](../component-labels.md), since these files have the structure of those of K256. They are a conflict until the printed command has saved an alias. Datasets that already hold both directions accept them as before.
