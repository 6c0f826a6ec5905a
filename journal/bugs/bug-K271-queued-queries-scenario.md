# K271: the scenario `fail_nodes_of_queued_queries` could fail by chance

- **Found by** CI, once, on c9e40f3c.
- **How it showed.** All seven queries succeeded, but none in passes had lost a node or its driver, which the scenario requires.
- **Cause.** The test. It killed a node 0.4 s after the last submission, before a query in passes had begun to use that node, so none counted it as lost.
- **Fix.** It also kills the driver of the first query in passes. The assertions are unchanged. Six simultaneous runs passed.
- **Cost.** The scenario can lose two of four compute nodes instead of one.

## Retest

An independent reviewer (a model) confirmed the cause, and found the assertions as strict. The last one can now always be met by the new driver, so nothing
requires that a query in passes evicts a node. The reviewer would rather keep one kill, and wait until such a query has progressed on that node; that is untried.
A chance failure remains possible if the queue empties, or the first query ends, before the kill.

An independent tester (a model): the scenario now keeps the queued query that it waited for, instead of listing the queue again. By reading, that is as strict.
