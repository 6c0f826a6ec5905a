# K275: one storage node's crash stops ingest and repair while another drains

- **Found by** an independent tester (a model), on c391550f.
- **How it showed.** Of three storage nodes, one was drained and another crashed. Ingest failed with `insufficient_nodes`, and all tiles stayed at one live replica.
- **Cause.** Uploads, repeated uploads and repair chose only among nodes that are not draining.
- **Fix.** All three use `Placement.findFallbackTarget` for a tile's second replica if no other node can take it. The node's `is_drained` becomes false, and
  `remove-node` refuses it. An operator may already have been told that it is drained, so:
  - an upload never has both replicas on draining nodes;
  - there is no fallback while another node may only be restarting (its repair grace, at most 15 s), and none for a third replica;
  - the draining node with the most tiles is preferred.
- **Rejected.** Using only nodes whose drain has not ended. That leaves the reported case, a rolling restart, with one replica of every tile.
- **Cost.** A drained disk may be erased only after `remove-node` has succeeded. Erasing it earlier, after another node has failed, can leave an acknowledged tile with one replica.
- **Limit**, from the code. If a write also fails on one of the two remaining nodes, and the third has been dead for 15 s, the upload fails with `insufficient_nodes`
  instead of `unavailable`.
- **Tests.** The repair and upload tests of `DrainFaultsTest`. The tester's script passes.

## Retest

An independent tester (a model): On dd03b451, 155 batches of replacements and 570 snapshot queries succeeded exactly under drains, kills, pauses and erased disks. The fix caused K374.
