# K1006: one user's burst holds back another user's large query

- **Found by** a second reader (a model), in the code of the [order of a burst](../overload-order.md), before any release had it.
- **Cause.** A large query left headroom while many smaller ones ran, whoever had submitted them.
- **Fix.** In that count, every other user counts once (78e9e200).
- **Test.** `AdmissionTest.burstOfOneUserDoesNotHoldBackAnothersLargeQuery`. The case was not run on real processes.
