# K227: labels with a dot were ignored, and a scene's id was a label

- **Found by** an independent tester (a model), in the retest of [K220](bug-K220-numbered-bands-refused.md).
- **How it showed.** Reordered channels `sigma0.VV` and `sigma0.VH` were mixed. Bands that each listed their scene's id were a `conflict`.
- **Cause.** Any text that ended in a dot and a few letters counted as a file name, and any other as a label.
- **Fix.** Only the extensions of raster files count. A text that all indices share is no label.
- **Cost.** Bands that list files with another extension are a `conflict` until `--assume-same-groups` is given.
- **Test.** `test_level_keeps_its_name_however_files_state_it`.

## Retest

An independent tester (a model): On 70b88443, the original cases held in 14 series, which led to K242. Ids that differ by band and file are still a `conflict`.
