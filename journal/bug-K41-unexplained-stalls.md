# K41: unexplained stalls (open)

- **Found by** the project's own measurements.
- **How it shows.** A lost request to a tile's last replica stalls for 30 s. Paused storage nodes once exited on resuming, and 243 nodes on a starved host had false deaths.
- **Cause of the stall.** An overdue read was hedged only at another replica, so without one it waited for the call's timeout.
- **Fix.** A request to the last replica that is overdue for three probe timeouts is sent once more. One such copy per storage node is pending at a time.
- **Cost.** A very slow last replica serves some ranges twice.
- **Test.** `ReplicaReaderTest.resendsLostRequestsToTheLastReplica`.
- **Open.** The exits and the false deaths.
