# K143: one node with an expired certificate fails commands and ingests

- **Found by** an independent tester (a model).
- **How it showed.** A command failed at once if that node was its first endpoint, and a third of the files of an ingest failed if it was
  one of three compute nodes.
- **Cause.** Both clients took an untrusted certificate for a final error.
- **Fix.** They skip such a node, and fail only once every candidate has one.
- **Cost.** A wrong `--ca-file` is reported only after the retry timeout if some endpoint is down.
- **Tests.** `test_untrusted_endpoint_is_an_error_only_if_no_other_remains`; with TLS between nodes, `test_nodes_with_untrusted_certificates_fail_no_request`.
- **Rerun.** The tester's script exits 0.

## Retest

An independent tester (a model): On 4232225, reran the original case; it passed.

## The node was shown as live

- **Cause.** Only the called side shows a certificate, so the node's heartbeats succeeded.
- **Fix.** Each node checks the validity period of its certificate at every heartbeat or probe. With TLS between nodes it also runs a handshake
  with itself in memory, which checks the authority and the host name. On a failure it logs the reason, its state is `certificate_fault`, and
  `kelvin_node_live` is 0. Scheduling is unchanged.
- **Rejected.** Refusing to start: that misses an expiry while the node runs, and would keep a node down after a wrong clock at boot.
- **Limit.** Without TLS between nodes only the period is checked, since a node does not know what its clients trust.
- **Tests.** `CertificateCheckTest`, and the last checks of `test_nodes_with_untrusted_certificates_fail_no_request`.
- **Rerun.** On a cluster, the state followed certificates that were expired, became valid, and expired while a compute node and a coordinator ran.

An independent tester (a model): On 8f3705ca, the documented installation showed no false fault with IP addresses, DNS names or RSA chains, and an expiry at run time was shown. It found K360 and K363.
