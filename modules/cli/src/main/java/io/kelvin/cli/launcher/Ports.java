package io.kelvin.cli.launcher;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;

/** Finds loopback ports below the range that the kernel gives to outgoing connections. */
final class Ports {
  private static final int MIN_PORT = 10_000;
  private static final int DEFAULT_FIRST_EPHEMERAL_PORT = 32_768;
  private static final int MIN_RANGE_LENGTH = 5000;

  /** Open until this process ends, by which time the nodes listen. */
  private static final Queue<DatagramSocket> RESERVATIONS = new ConcurrentLinkedQueue<>();

  private Ports() {}

  /**
   * Returns the first port of each of {@code nodeCount} further nodes. They follow those of {@code
   * existingNodes} or start at random, so that clusters on one machine seldom overlap.
   */
  static List<Integer> allocatePorts(List<ClusterLayout.Node> existingNodes, int nodeCount) {
    int stride = ClusterLayout.Node.PORT_COUNT;
    int slotCount = (getEndPort() - MIN_PORT) / stride;
    int firstSlot =
        existingNodes.isEmpty()
            ? ThreadLocalRandom.current().nextInt(slotCount)
            : (existingNodes.getLast().port() - MIN_PORT) / stride;
    Set<Integer> assignedPorts = new HashSet<>();
    existingNodes.forEach(node -> assignedPorts.add(node.port()));
    List<Integer> ports = new ArrayList<>();
    for (int offset = 0; offset < slotCount && ports.size() < nodeCount; offset++) {
      int port = MIN_PORT + stride * Math.floorMod(firstSlot + offset, slotCount);
      if (!assignedPorts.contains(port) && isFree(port) && isFree(port + 1) && tryReserve(port)) {
        ports.add(port);
      }
    }
    if (ports.size() < nodeCount) {
      throw new KelvinException(
          ErrorCode.REFUSED,
          "there are free loopback ports for " + ports.size() + " nodes, not " + nodeCount);
    }
    return ports;
  }

  /**
   * A node listens seconds after its port was chosen. Meanwhile the UDP port of the same number
   * keeps other launchers from choosing it, and does not hinder the node.
   */
  private static boolean tryReserve(int port) {
    try {
      RESERVATIONS.add(new DatagramSocket(port, InetAddress.ofLiteral(ClusterLayout.HOST)));
      return true;
    } catch (SocketException inUse) {
      return false;
    }
  }

  static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.ofLiteral(ClusterLayout.HOST))) {
      return true;
    } catch (IOException inUse) {
      return false;
    }
  }

  private static int getEndPort() {
    long firstEphemeralPort =
        Machine.readKernelNumber("net/ipv4/ip_local_port_range")
            .orElse(DEFAULT_FIRST_EPHEMERAL_PORT);
    // Where the ephemeral range covers nearly every port, no choice can avoid it.
    return firstEphemeralPort < MIN_PORT + MIN_RANGE_LENGTH
        ? DEFAULT_FIRST_EPHEMERAL_PORT
        : (int) firstEphemeralPort;
  }
}
