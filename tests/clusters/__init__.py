"""The cluster harness of every Python test: one interface, and a subclass per way to start nodes.

| Class           | Starts nodes with                                     | For |
|-----------------|-------------------------------------------------------|-----|
| LocalCluster    | `kelvin cluster start`, of this build or of a release | Clients, limits and upgrades |
| Deployment      | The systemd unit's command, with TLS                  | The operator's procedures |
| IsolatedCluster | `kelvin node`, in a network namespace and on a tmpfs  | Network and disk faults |
"""
