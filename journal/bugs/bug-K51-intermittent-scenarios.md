# K51: three fault scenarios failed in some runs

- **Found by** a run of the tests of 846ce79. [unreleased/intermittent-scenarios.md](../unreleased/intermittent-scenarios.md) has their causes there.
- **Outcome.** The late cancellation is K13, which is fixed; its scenario is not in this code. The command that gave up during a restart is K117, which is
  fixed. The surplus replica in an acknowledgement came from that commit's restoring of tiles, and has not been seen with the fix of K6.
