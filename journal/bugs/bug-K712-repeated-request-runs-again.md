# K712: a repeated administrative request undoes a later one

- **Found by** an independent tester (a model), from a limit of K119.
- **How it showed.** The leader died after it had committed an `undelete`. Its repeat brought back a dataset that had since been deleted.
- **Cause.** The effect and the reply were two commands.
- **Fix.** From level 6, `Command.request` records the request with its effect, for every route that has an idempotency record. It carries the reply where
  that depends on the attempt, as a token's nonce does. A change of the coordinators is no command, so it records its start, and its repeat is a
  `conflict` once another has started.
- **Limits.** Below level 6 a request can still run again. The reply to a repeated drain or maintenance describes the node as it is then.
- **Cost.** None; a removal needs one commit less, and a change of the coordinators two more.
- **Tests.** `HttpApiTest.repeatOfARequestWithoutARecordedReplyUndoesNoLaterOne`, for nine requests, and `repeatedChangeOfTheCoordinatorsUndoesNoLaterOne`.
