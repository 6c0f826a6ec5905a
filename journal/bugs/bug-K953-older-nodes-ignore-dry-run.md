# K953: nodes of 0.6.0 committed a newer client's dry runs

- **Found by** the fixes of [K890](bug-K890-reissued-archive.md) and [K892](bug-K892-order-selects-successor.md), which recorded it as a limit.
- **How it showed.** During an upgrade, `--replace` added a reissued member with other times beside its old tile, and a shard committed another shard's tile.
- **Cause.** Those nodes ignore the unknown parameter `dry_run`.
- **Fix.** The upload URLs come with `supports_dry_run` from feature level 6 on, when no node can be older. Without it the client sends no dry run. The member, or the shard's successor of a tile,
  is then a `conflict` that names the command for each interpretation.
- **Rejected.** Making an old leader fail the upload after its duplicate check, with contradicting units: it commits the tile whenever the contradiction does not apply.
- **Cost.** Below level 6, a member of a renamed archive needs `--tile-id` even if it is an exact duplicate, and a sharded reissue under new names needs one command without `--shard`.
- **Tests.** `tests/upgrade/test_newer_client.py`, against nodes of 0.6.0.
