# Watching a cluster without slowing it

An operator needs metrics, a picture of each query, and a look at its result. The constraints: 1,000 nodes fit on one machine, a storage
node in 128 MiB, progress reports go out every 400 ms and whenever a slice finishes, and bulk data does not pass through a coordinator.
The options below were weighed against those constraints; only the chosen ones were built.

## Metrics

| Option | Verdict |
|---|---|
| An endpoint on every node | A storage node has no HTTP server, and most nodes take random ports, so Prometheus would need service discovery too |
| Micrometer's registry | Its meters are long-lived objects, while nearly every figure here is a view of the leader's state, whose nodes come and go |
| **The Prometheus client's snapshots, built per scrape** | Chosen. The leader exports each node's heartbeat figures, and no class of the library loads before the first scrape |

The price: there is no heap or CPU figure for storage and compute nodes. `/metrics` is the one authenticated path that bypasses the
leader, since it is most needed when there is none.

## The slice map

Putting each slice's state in the progress report would cost every query, watched or not, and a query can have thousands of slices
(3,655 for a 5400 x 2700 histogram on 64 MiB nodes). Instead the leader asks the driver when the page asks, and the report is unchanged.
The catalog drops a released result's slices, and the command line releases at once, so most finished queries would have had no map.
The leader therefore keeps the slice lists of the last 100.

## The preview

| Option | Verdict |
|---|---|
| The browser reads the Zarr store | Chunks redirect to compute nodes. That needs CORS, a policy that allows other origins, a Blosc decoder in JavaScript, and fails through a tunnel to one coordinator |
| The leader reads the chunks | Bulk data on a coordinator |
| Owners sample each slice as they finish it | Would show a live picture, but adds work to every query and state to the catalog |
| **A compute node samples on request** | Chosen. It reuses the relay's verified reads, and returns at most 360 x 360 values |
