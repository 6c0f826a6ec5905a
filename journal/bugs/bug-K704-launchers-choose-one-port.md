# K704: a launcher chooses a port that is then in use

- **Found by** a CI run, in which the launcher of an earlier release failed beside other jobs.
- **Cause.** A launcher probes its ports, and its nodes bind them seconds later; the first start trains the nodes' caches in between. Another launcher can choose the same ports meanwhile.
  The upgrade jobs shared the host's network, because they downloaded libraries.
- **Fix.** A launcher binds the UDP port of each chosen number until it ends, and skips the numbers that it cannot bind. The job `releases` builds the earlier releases, so the upgrade jobs have private networks.
- **Rejected.** A bound TCP socket either hinders the node too or, with `SO_REUSEADDR`, hinders nobody. Starting again on other ports would have to discard the coordinators' logs, which name their peers.
- **Limit.** Another program can still take a coordinator's port, above all while the cluster is stopped. The start then fails, and names the port.
- **Test.** `PortsTest`.
