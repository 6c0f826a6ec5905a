package io.kelvin.testing.simulation;

import io.kelvin.fakes.FakeNetwork;
import io.kelvin.fakes.FakeProcess;

/** A machine that runs one process after another. Its address is its id. */
abstract sealed class SimulatedNode permits SimulatedCoordinator, SimulatedDataNode {
  final SimulatedCluster cluster;
  final String id;
  FakeProcess process;
  FakeNetwork.Endpoint transport;
  private boolean isAlive;

  SimulatedNode(SimulatedCluster cluster, String id) {
    this.cluster = cluster;
    this.id = id;
  }

  /** Returns whether a process exists, which may be paused. */
  final boolean isAlive() {
    return isAlive;
  }

  final void start() {
    isAlive = true;
    // System.nanoTime has an arbitrary origin.
    process = new FakeProcess(cluster.clock, cluster.random.nextLong(1_000_000) * 1_000_000_000);
    transport = cluster.network.connect(id, process);
    startServices();
  }

  void kill() {
    isAlive = false;
    process.kill();
    cluster.network.disconnect(id);
  }

  abstract void startServices();

  @Override
  public final String toString() {
    return id;
  }
}
