# K143: one node with an expired certificate fails commands and ingests

- **Found by** an independent tester (a model).
- **How it showed.** A command failed at once if that node was its first endpoint, and a third of the files of an ingest failed if it was
  one of three compute nodes.
- **Cause.** Both clients took an untrusted certificate for a final error.
- **Fix.** They skip such a node, and fail only once every candidate has one. The node itself still starts, and counts as live.
- **Cost.** A wrong `--ca-file` is reported only after the retry timeout if some endpoint is down.
- **Tests.** `test_untrusted_endpoint_is_an_error_only_if_no_other_remains`; with TLS between nodes, `test_nodes_with_untrusted_certificates_fail_no_request`,
  whose last check, of the state, is expected to fail.
- **Rerun.** The tester's script exits 0.

## Retest

An independent tester (a model): On 4232225, reran the original case; it passed.
