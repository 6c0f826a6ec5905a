# K251: readers stop waiting after four losses of a pack on running nodes (open)

- **Found by** an independent tester (a model), in the retest of [K40](bug-K40-download-gives-up.md).
- **How it shows.** A result's packs are truncated on running nodes and then read, repeatedly and less than 60 s apart. From the fourth time,
  `is_recomputing` stays false, and a lazy read raises `UnavailableError` if the recomputation outlasts its retry timeout. It was shown with a timeout of 3 s.
- **Cause.** `SliceRecovery` does not learn that a recomputed pack was read, so it counts the losses as if no new pack had been readable.
- **Fix.** None has been tried.
- **Test.** CI has none.
- **Lead.** One of 12 reads after crashes failed just as the recomputation ended: `ResultStore._fetch_chunk` makes no last attempt.
