# K46: URLs outlived a revoked token, and the installation left traffic between nodes in clear text

- **Found by** an earlier independent check (a model).
- **How it showed.** A revoked user could upload and download for 15 minutes. A cut-off coordinator accepted the token on `/metrics`. In the documented
  installation, only the start of a connection between nodes was authenticated.
- **Cause.** A compute node checked only a ticket's signature and expiry. `tls.between_nodes` was off by default.
- **Fix.** A ticket has the first 8 bytes of its token's hash. The compute node has the leader confirm it, behind a read barrier, for each download,
  and once a second for uploads; the leader checks it again at the commit. A 401 closes a connection that had counted as authenticated.
  `tls.between_nodes` is on wherever `tls.trust_file` is set, which covers existing installations from the template too.
- **Rejected.** Sending revocations in heartbeats leaves a window, and a cut-off node never learns of them. Turning TLS on with any certificate would stop
  clusters whose nodes cannot verify each other. The admin token's hash stays out of URLs, since an operator may have chosen a guessable token.
- **No fix is possible** for `/metrics` without ending its use in an outage: a coordinator that reaches no other one cannot tell whether a token was revoked
  since. The path shows only that coordinator's own figures then, and stays as documented.
- **Cost.** One call to the leader per downloaded pack or chunk, so downloads wait during an election. Wire protocol 3. TLS costs [CPU time](bug-K17-tls-cost.md).
- **Tests.** `IngestTest.uploadThatOutlivesItsTokenIsNotCommitted`, `ResultDownloadTest.refusesARevokedTokenAtOnce`,
  `NodeConfigTest.trustFileTurnsOnTlsBetweenNodes`; on real processes, `test_data_urls_end_with_their_token` and
  `test_nodes_of_the_documented_installation_speak_tls`. All of tests/operations now runs with TLS between nodes.

## Retest

An independent tester (a model): On c430205, the checks of download URLs held.
