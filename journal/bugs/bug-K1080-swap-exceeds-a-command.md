# K1080: a batch was built although its swap could not be committed

- **Found by** a reviewer (a model), by reading.
- **How it showed.** By the code, a batch of over about 7,500 segments (500 GB by default) was built in full, refused at its swap of over 6 MiB, deleted and halved.
- **Cause.** The limit of 400,000 chunks bounds a swap's members, but not its segments and their sections.
- **Fix.** `SwapSize` bounds the swap from the plan. A batch that could exceed a command is halved before any segment is built.
- **Cost.** The bound counts each chunk of a rewritten segment as a member, so a batch near the limit can be halved needlessly. Its indexes are then read twice.
- **Test.** `CompactionTest.halvesABatchWhoseSwapWouldExceedACommandBeforeBuildingIt`, with fake nodes. No batch of that size was run on real ones.
