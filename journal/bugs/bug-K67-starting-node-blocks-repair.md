# K67: the tiles of a node that stays starting are never repaired

- **Found by** an independent tester (a model).
- **How it showed.** With one tile directory that could not be listed, 30 of 60 tiles were still under-replicated after 120 s.
- **Cause.** The repair grace of a starting node had no end.
- **Fix.** It ends after `repair_grace_seconds` once an inventory has failed or the process has died during one, and otherwise 10 minutes later.
- **Cost.** Tiles are copied needlessly if an inventory takes more than 10 minutes.
- **Tests.** `RepairProgressTest`: a failing inventory, a restart during each inventory, and a slow one that must copy nothing.
- **Case.** durability/06 passes.

## Retest

An independent tester (a model): Only read the change, on 665d2ec, and found no hole.

Another independent tester (a model): On 8d12971 the original case passed once: the node was shown as dead, and its tiles were repaired.
