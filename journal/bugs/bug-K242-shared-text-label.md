# K242: bands of different polarizations shared a name

- **Found by** an independent tester (a model). The fix of [K227](bug-K227-dotted-labels-and-scene-ids.md) caused it.
- **How it showed.** Files with `polarization = ["V", "V"]` and `["H", "H"]` were averaged as `s_0`, without a message.
- **Cause.** Every listed text that all indices share was taken for a scene's id, and left out of the label.
- **Fix.** It is left out only if its name denotes the id of a scene, granule or file. An unknown name thus gives a `conflict` instead of mixed values.
- **Failed attempts.** None.
- **Cost.** A scene's id under another name needs `--assume-same-groups`, as ids that differ per band already do.
- **Test.** `test_text_that_all_bands_share_identifies_them`.

## Retest

An independent tester (a model): On efe81a3a, the original case passed, and variants led to [K255](bug-K255-polarization-beside-frequency.md).
