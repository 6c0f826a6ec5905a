# K780: `--scenes` and STAC scaled bands that were unpacked already

- **Found by** an independent tester (a model), on 0.6.0.
- **How it showed.** A Landsat band after `gdal_translate -unscale` gave -0.199998 for 0.075.
- **Cause.** The product's scaling was passed as `--scale`, which is never checked.
- **Fix.** `StatedPacking` compares a stated scaling with the file's type and own scaling. The file's own precedes one that was chosen by name, and another type without one is refused.
- **Cost.** Packed values that were only converted to another type need their original files, or `--scale` without `--scenes`.
- **Tests.** `StatedPackingTest.refusesScalingOfAnotherType`, `test_scenes_check_the_type_and_scaling_of_bands`.
