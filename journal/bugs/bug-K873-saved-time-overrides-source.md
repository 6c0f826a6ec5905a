# K873: A saved time replaced that of a manifest or item

- **Found by** an independent tester (a model), before release.
- **How it showed.** A TIFF tag's time of writing was stored.
- **Cause.** The time followed the general order of layers.
- **Fix.** `LayoutRequest.findSourceTime` yields only to flags and `--layout`. The rest of the saved layout still applies.
- **Cost.** None.
- **Tests.** `OptionLayersTest.takesTimeFromFirstLayerThatHasOne`, `StatedPackingTest.statedTimePrecedesSavedTimeAndKeepsSavedScale`.
