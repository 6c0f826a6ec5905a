# The day's tails on 243 machines

## Questions

One machine cannot answer these, because its nodes share cores, a page cache and a loopback interface that has no latency.

| Question | Smallest cluster that answers it |
|---|---|
| With whole hard disks, where does the day's time go, and which machines are last? | 3 + 40 + 200, the size at which large queries use nearly every node |
| Why are healthy nodes evicted? | The same: 51 machines evicted none |
| Do one slow compute node, or 120 queries in flight, still set the p95? | The same |
