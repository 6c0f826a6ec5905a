# K151: a flipped bit in a spill file of exact sums changes the result

- **Found by** an independent tester (a model), who flipped one bit of a mapped `sums-*.spill` file during a query.
- **How it showed.** The query succeeded with a wrong grid.
- **Cause.** The table of wide sums is updated in place in a mapped file, and had no checksum.
- **Fix.** `SpillableBuffer` keeps a weighted sum of the file's words on the heap, and each write adds its difference. Any other change leaves
  an error that later writes keep. The sum is checked before and after the table is exported or finished, and when it is copied to grow.
  A chain's links must descend, so that damage cannot make a lookup loop. The holder is then evicted, as for K113.
- **Rejected.** A checksum per entry: it misses a lost write, and a damaged link that hides an entry.
- **Cost.** Only for a table that has spilled: two multiplications per word that is written, and two more passes over the file at each use. Not timed.
- **Test.** `SpillChecksumTest` flips 300 random bits before each kind of use.
- **Rerun.** The tester's script gets the right grid.

## Retest

An independent tester (a model): On 4d34641, 71 bit flips in the links, indexes and limbs of sum spill files changed no value and failed no query. Truncating such a mapped file made its node exit with an InternalError, and the query still gave the identical result.
