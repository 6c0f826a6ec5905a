# K208: a compute disk that fails reads but takes writes fails small queries

- **Found by** an independent tester (a model), on 25a9bd1.
- **Cause, fix and test.** It is a duplicate of [K170](bug-K170-recomputed-packs-return.md), which has them and the rerun.
