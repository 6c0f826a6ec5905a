# K99: connections without the secret kill storage nodes that use TLS

- **Found by** an independent tester (a model).
- **How it showed.** About 3,500 connections each sent most of one TLS record. The storage node ran out of direct memory.
- **Cause.** The port between nodes accepted any number of connections, and each buffered a record before the handshake. The handshake's
  timer also kept each closed connection for 30 s.
- **Fix.** Connections are charged to `UnauthenticatedConnections` (see K98) until they prove the secret, 32 KiB each with TLS, and the oldest
  are closed. The close bypasses TLS, whose orderly close waits for the peer. The timer is cancelled with the handshake.
- **Cost.** A storage node has at most 256 TLS handshakes in progress. A valid peer beyond that loses its connection, and its call fails as
  `unavailable`.
- **Test.** `NettyTransportTest.closesTheOldestConnectionsThatLackTheSecret`.
- **Rerun.** `limits/09` passes.

## Retest

An independent tester (a model): On 4d34641, storage nodes survived 1,000 connections in each of four incomplete TLS states. More than 256 simultaneous handshakes of valid nodes were not tried.
