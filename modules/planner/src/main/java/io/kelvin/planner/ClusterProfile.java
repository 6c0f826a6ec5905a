package io.kelvin.planner;

import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.proto.ClusterState;
import io.kelvin.protocol.proto.Member;
import io.kelvin.protocol.proto.NodeRole;
import io.kelvin.protocol.proto.NodeSpeed;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** What the planner knows of the cluster: its size, its load, and the speeds measured on it. */
public final class ClusterProfile {
  private static final double MAX_SECONDS_PER_CACHED_READ = 50e-6;

  // These hold only until some node has measured itself.
  private static final double DEFAULT_NANOS_PER_COST_UNIT = 0.05;
  private static final double DEFAULT_LINK_BYTES_PER_SECOND = 1.25e9;

  // A node's first slices are finished by cold code, hundreds of times more slowly than later ones.
  private static final double MAX_COST_UNITS_PER_ENCODED_BYTE = 30;
  private static final double MIN_PEER_TO_STORAGE_SPEED_RATIO = 1.0 / 16;

  private static final int MAX_UNCROWDED_NODES_PER_HOST = 32;

  /** The compute nodes that take work. */
  final List<Member> computeNodes;

  /** The compute nodes that have regions, which includes dead ones. */
  final List<Member> regionNodes;

  // Of the bytes that tasks need on their region's node, the fractions that they do not read from
  // storage.
  final double cachedByteFraction;
  final double sharedByteFraction;

  /** The mean time of a storage node's disk for one read, without queueing; 0 until measured. */
  final double secondsPerDiskRead;

  final int computeNodeCount;
  final int storageNodeCount;
  final double coresPerNode;

  /** That of the smallest compute node. */
  final MemoryBudget budget;

  /** That of the largest compute node, available or not: a driver's own may be draining. */
  final MemoryBudget largestBudget;

  /** The mean number of running queries per compute node. */
  final double load;

  /** Whether the mean host has so many compute nodes that they wait for its cores. */
  final boolean isCrowded;

  /** Whether any node has measured its speed. */
  final boolean isMeasured;

  /** By {@link CostTerm}: what follows from the nodes' speeds alone. */
  final double[] initialRates;

  /** By {@link CostTerm}: fitted to finished queries, if there are any. */
  final double[] rates;

  /** Describes the live members, of which at least one must be a compute node. */
  public ClusterProfile(List<Member> members, ClusterState state) {
    List<Member> compute = filterAvailable(members, NodeRole.NODE_ROLE_COMPUTE);
    computeNodes = compute;
    regionNodes =
        members.stream()
            .filter(
                member ->
                    member.getInfo().getRole() == NodeRole.NODE_ROLE_COMPUTE
                        && !member.getIsDraining())
            .toList();
    cachedByteFraction = getMedian(compute, NodeSpeed::getCachedByteFraction, 0);
    sharedByteFraction =
        Math.min(1 - cachedByteFraction, getMedian(compute, NodeSpeed::getSharedByteFraction, 0));
    secondsPerDiskRead = findSecondsPerDiskRead(members);
    computeNodeCount = compute.size();
    storageNodeCount = Math.max(1, filterAvailable(members, NodeRole.NODE_ROLE_STORAGE).size());
    long coreCount = 0;
    long budgetBytes = Long.MAX_VALUE;
    for (Member member : compute) {
      coreCount += member.getInfo().getCoreCount();
      budgetBytes = Math.min(budgetBytes, member.getInfo().getMemoryBudgetBytes());
    }
    coresPerNode = Math.max(1, (double) coreCount / computeNodeCount);
    budget = new MemoryBudget(budgetBytes);
    largestBudget = new MemoryBudget(findLargestBudgetBytes(members));
    long hostCount = compute.stream().map(member -> member.getInfo().getHost()).distinct().count();
    isCrowded = computeNodeCount / hostCount > MAX_UNCROWDED_NODES_PER_HOST;
    load = state.getQueriesPerNode();
    isMeasured = getMedian(compute, NodeSpeed::getNanosPerCostUnit, 0) > 0;
    initialRates = computeInitialRates(compute);
    rates =
        state.getFittedRatesCount() == CostTerm.COUNT
            ? Calibrator.toArray(state.getFittedRatesList())
            : initialRates;
  }

  /** Returns whether the member has the role and accepts new work. */
  public static boolean isAvailable(Member member, NodeRole role) {
    return member.getInfo().getRole() == role && member.getIsLive() && !member.getIsDraining();
  }

  /** Returns the memory budget of the largest compute node, available or not, or 0. */
  public static long findLargestBudgetBytes(List<Member> members) {
    return members.stream()
        .filter(member -> member.getInfo().getRole() == NodeRole.NODE_ROLE_COMPUTE)
        .mapToLong(member -> member.getInfo().getMemoryBudgetBytes())
        .max()
        .orElse(0);
  }

  static double findSecondsPerDiskRead(List<Member> members) {
    return getMedian(
        filterAvailable(members, NodeRole.NODE_ROLE_COMPUTE), NodeSpeed::getSecondsPerDiskRead, 0);
  }

  double getCoreCount() {
    return computeNodeCount * coresPerNode;
  }

  private double[] computeInitialRates(List<Member> compute) {
    double scanNanos =
        getMedian(compute, NodeSpeed::getNanosPerCostUnit, DEFAULT_NANOS_PER_COST_UNIT);
    double encodingNanos =
        Math.min(
            getMedian(compute, NodeSpeed::getNanosPerEncodedByte, Double.POSITIVE_INFINITY),
            MAX_COST_UNITS_PER_ENCODED_BYTE * scanNanos);
    double storageSpeed =
        getMedian(compute, NodeSpeed::getStorageBytesPerSecond, DEFAULT_LINK_BYTES_PER_SECOND);
    double peerSpeed =
        Math.max(
            getMedian(compute, NodeSpeed::getPeerBytesPerSecond, storageSpeed),
            MIN_PEER_TO_STORAGE_SPEED_RATIO * storageSpeed);
    return Arrays.stream(CostTerm.values())
        .mapToDouble(
            term ->
                term.weight
                    * switch (term.basis) {
                      case SCAN -> 1e-9 * scanNanos;
                      case ENCODING -> 1e-9 * encodingNanos;
                      case STORAGE_LINK -> 1 / storageSpeed;
                      case PEER_LINK -> 1 / peerSpeed;
                      case INVERSE_CORE_COUNT -> 1 / getCoreCount();
                      case NONE -> 1;
                    })
        .toArray();
  }

  private static List<Member> filterAvailable(List<Member> members, NodeRole role) {
    return members.stream().filter(member -> isAvailable(member, role)).toList();
  }

  private static double getMedian(
      List<Member> members, ToDoubleFunction<NodeSpeed> field, double defaultValue) {
    double[] measured =
        members.stream()
            .map(Member::getSpeed)
            .mapToDouble(field)
            .filter(value -> value > 0 && Double.isFinite(value))
            .sorted()
            .toArray();
    return measured.length == 0 ? defaultValue : measured[measured.length / 2];
  }

  /**
   * Returns whether the storage nodes' page caches serve the reads. A device's own time says
   * little, since one with a limit on its request rate is fast while it is nearly idle.
   */
  boolean readsFromMemory() {
    return secondsPerDiskRead > 0 && secondsPerDiskRead < MAX_SECONDS_PER_CACHED_READ;
  }
}
