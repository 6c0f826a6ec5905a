# K1350: sparse bands were paired wrongly, and an overlap counted twice

- **Found by** a tester (a model), on a build after 0.6.0.
- **How it showed.** Two images repeated a margin, and several of their bands were almost all 0. With reordered bands or other masks, the second image got only a warning.
  The case of one band order and other masks was a regression from [K1285](bug-K1285-overlap-with-exchanged-bands.md).
- **Cause.** `VariableMatcher` committed to one greedy pairing from 64 probes. Bands that are 0 at all of them are candidates for each other, so the masks decided. When a pair then differed, no other pairing was tried.
- **Fix.** The pairing by name is verified first, unless a probe excludes it. If a pair differs, it is excluded, up to 8 of its differing readings become new probes, and its group is matched again.
  `ComponentPairing` keeps the remaining pairs, and completes the greedy assignment with augmenting paths, so it finds a complete matching if one exists. No pair is compared twice.
- **Bound.** At most 12 revisions, which follow 1, 4, 16, 64 and then 128 differing pairs. Each reads every variable of each tile at most twice. After the last one, the files count as different measurements.
- **Cost**, by reading and not timed. Distinct files that differ at the first probes, or in a variable without an index, read the same chunks as before.
  Those that differ only in sparse bands normally cost one revision: the chunks of up to 8 readings for each band.
- **Tests.** `test_overlap_with_sparse_bands_is_a_conflict`, whose 4 cases failed before, the case `one_other_sparse_band` for distinct files, and `ComponentPairingTest`.
- **Limit.** A differently masked band that is 0 throughout its sample of 1,024 readings lacks several common values, which K1285 leaves open.

| Option, rejected without a measurement | Reason |
|---|---|
| More probes from the start | Slows all distinct files, and a sparser band defeats any fixed number |
| Exclude the differing pair without new probes | Up to n squared comparisons for n sparse bands |
