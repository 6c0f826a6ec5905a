# K1044: emptying or shrinking a large disk cache stalled the node's event loop

- **Found by** an independent reviewer (a model), by reading.
- **How it showed.** With 2 million extents, as on a node of 16 GiB, on a busy machine: `clear` took 32 s, halving the capacity 17 s, and shrinking it by 0.01% 0.7 s. A node counts as silent after 2 to 3 s.
  The capacity shrinks whenever results or spill files take disk space.
- **Cause.** Each visited every extent, and removed them one by one from four trees, in one event.
- **Fix.** `clear` replaces the structures. A shrink examines 1,024 extents per event, and the file is truncated afterwards.
- **Cost.** The cache admits nothing while it shrinks.
- **Left as it is.** Halving the frequencies took 0.44 s there, once per 128 capacities of reads or per turnover of the history.
- **Tests.** `ExtentTableTest.clearVisitsNoExtent`, `largeTableShrinksInBoundedSteps`.
