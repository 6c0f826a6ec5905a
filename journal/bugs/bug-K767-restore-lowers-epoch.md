# A repeated restore lowered a query's epoch, so its result could not be recomputed

- **Found by.** An independent tester (a model).
- **Symptom.** After three restores, two of them within 256 s, a download hung: "session N has been superseded".
- **Cause.** A restore takes a query's next epoch from the clock, or else adds a random number. That makes epochs distinct, but a compute node fences by their order, and kept its fences across generations.
- **Fix.** A compute node that joins another generation stops its drivers, ends its sessions, and forgets their epochs. Ordering the epochs instead would depend on the clock, and change the effect of a logged command.
- **Cost.** None. [K830](bug-K830-earlier-generation-raises-fence.md) closes the interval between two nodes' changes.
- **Test.** `operations/test_repeated_restores.py`.
