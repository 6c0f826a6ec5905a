# K34: misleading messages for a waiting coordinator and a mistyped token

- **Found by** an earlier independent check.
- **How it showed.** With two of three coordinators running after a restart, the API and the page said that a majority must be running. On
  the page, a token with curly quotes was reported as a fault of the server.
- **Cause.** The message ignored that a restarted coordinator compares logs with all the others.
- **Fix.** The message says so, and points to the log, which names the missing members. The page shows the API's message.
  `fetch` throws for a header that is not Latin-1, so the sign-in form now refuses a token that is not ASCII, and says why.
- **Tests.** `HttpApiTest.requestSpansAnElectionAndFailsWithoutALeader` and `test_web_page`.

## Retest

An independent tester (a model): On 61d18a1, the fix held.
