# K960: a long admission queue saturates the leader

**Found by** a burst of 120 queries on 243 machines, with an [admission rule](../overload-order.md) that kept about 55 of them waiting.

**Symptom.** For 30 s the leader's loop used a whole core, `/metrics` took 8 s, and finished queries were published 25 s late. The burst took 102 s instead of 78.

**Cause.** A pass over the queue sorts the compute nodes for each waiter. Every call started a pass, and each waiter repeats its call once a second, so the work was quadratic in the queue's length.

**Fix.** While more than 16 queries wait, a repeated call starts no pass. Arrivals, ends and the timer still do, the last ten times a second.
A first version skipped the passes of arrivals and ends too, which delayed grants by up to 100 ms and failed a test of preemption.

**Test.** `AdmissionTest.repeatedCallsOfALongQueueStartNoPass`.
