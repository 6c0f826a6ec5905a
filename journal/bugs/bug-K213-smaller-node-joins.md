# K213: an accepted query is refused when a smaller node joins

- **Found by** the seeded simulation.
- **How it showed.** A result of the strategy `hybrid` became unreadable: its recomputation was refused for memory, although the query had
  succeeded on the same nodes.
- **Cause.** The driver planned while the node with the smallest budget restarted, and asked for more than that node has. The node was back
  when the leader compared the request with the smallest node.
- **Fix.** The leader lowers such a request to the nodes' capacity if one slice fits, as it does beside plans.
- **Cost.** That query runs in more passes.
- **Test.** `AdmissionTest.requestPlannedForLargerNodesIsLoweredIfOneSliceFits`.

## Retest

An independent tester (a model): On 70b88443, 8 results were recomputed to identical bytes after nodes of 32 and 8 MiB joined. A large plan led to K231. The original race was not forced.
