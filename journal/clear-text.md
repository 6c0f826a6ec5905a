# Clear text and the admin token between hosts

## Problem

The example in the configuration's manual had a certificate and no `tls.trust_file`. HTTP was then encrypted, and all traffic between nodes was
not: a capture on a non-loopback address showed a node's id. `create-credentials` put the admin token into every host's directory, and the installation
relied on an `rm` that left the copied directory in place.

## Decisions

| Question | Options | Choice |
|---|---|---|
| The opt-in | A new key; `http.allow_insecure`; an explicit `tls.between_nodes=false` | The last. It was already documented for trusted networks, so those clusters keep working. The second exposes other data, and would permit both with one line |
| TLS whenever a certificate exists | | No: without a trust file each host would trust only its own certificate, and the failure would come later, with a worse message |
| Where to check a connection | The configured names; the resolved address | The resolved address, before the first packet. Most peers' addresses come from the leader, and a name can resolve differently later |
| The token | A flag that names the coordinators; no copy at all | No copy. A renewal without the flag would have had to guess. A run removes the old copy from the hosts that it names |

The admin token is random, and no other file is derived from it alone. The backups on storage nodes have the hashes of users' tokens and the nonces
of their derivation, which also needs the issuing admin's token. The cluster secret still lets any host speak as a coordinator; closing that needs a
certificate per role.
