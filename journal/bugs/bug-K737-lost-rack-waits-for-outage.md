# K737: after the loss of one of two racks, repair waited 10 minutes

- **Found by** reading the project's documents: known entry 42. `test_storage_layout.py` had been given a shorter timeout for it.
- **Cause.** The absence of half of the storage nodes was taken for a power cut. An independent tester (a model) found that after an election, nodes that had died long ago counted too.
- **Fix.** [`OutageDetector`](../outages.md#repair-after-a-power-cut) also asks whether the other nodes have run throughout.
- **Cost.** A power cut of one rack, or of at most half of the nodes, starts a repair. So does an election in the seconds before the late nodes of a power cut count as dead, or during their wait below feature level 6.
- **Regression.** A second reader (a model) found that the first fix let any election end the wait for late nodes. The catalog now [records them](../outages.md#repair-after-a-power-cut), at two commands for each.
- **Tests.** `OutageTest`; `test_storage_layout.py` has the default timeout again.
