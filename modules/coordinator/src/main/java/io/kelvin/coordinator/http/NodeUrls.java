package io.kelvin.coordinator.http;

import io.kelvin.cluster.DataUrls;
import io.kelvin.coordinator.leader.LeaderServices;
import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.membership.Permission;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.SliceResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Chooses the compute nodes through which clients upload tiles and download results. */
final class NodeUrls {
  private static final int MAX_UPLOAD_URL_COUNT = 16;
  private static final int MAX_DOWNLOAD_URL_COUNT = 3;

  private final DataUrls dataUrls;

  NodeUrls(DataUrls dataUrls) {
    this.dataUrls = dataUrls;
  }

  /** A client uses {@code fallbackUrls} only while every one of {@code urls} fails. */
  record UploadUrls(List<String> urls, List<String> fallbackUrls) {}

  UploadUrls createUploadUrls(LeaderServices leader, String dataset, long tokenId) {
    List<Node> relays = getRelays(leader);
    if (relays.isEmpty()) {
      throw createNoRelayError(leader.membership());
    }
    List<Node> withSpace = relays.stream().filter(node -> !isFull(node)).toList();
    if (withSpace.isEmpty()) {
      // A node that is late or restarting is no relay now, but may have space.
      Membership membership = leader.membership();
      boolean isLasting =
          membership.getNodes(node -> !node.isStorage()).stream()
              .allMatch(node -> isFull(node) || membership.isLastinglyUnavailable(node));
      throw new KelvinException(
          isLasting ? ErrorCode.DISK_FULL : ErrorCode.UNAVAILABLE,
          "an upload passes through a compute node's disk, and all %d are full, such as that of %s"
              .formatted(relays.size(), relays.getFirst().getId()));
    }
    Map<Boolean, List<Node>> nodesByIsFallback = partitionRelays(leader.membership(), withSpace);
    return new UploadUrls(
        createUploadUrls(
            leader, nodesByIsFallback.getOrDefault(false, List.of()), dataset, tokenId),
        createUploadUrls(
            leader, nodesByIsFallback.getOrDefault(true, List.of()), dataset, tokenId));
  }

  private List<String> createUploadUrls(
      LeaderServices leader, List<Node> relays, String dataset, long tokenId) {
    long epochMillis = leader.term().getLoop().getEpochMillis();
    return relays.stream()
        .limit(MAX_UPLOAD_URL_COUNT)
        .map(
            node ->
                dataUrls.createUploadUrl(
                    node.getInfo().getHttpUrl(), dataset, tokenId, epochMillis))
        .toList();
  }

  Downloads createDownloads(ApiCall call, long planHash) {
    return new Downloads(call.leader(), planHash, call.getTokenId());
  }

  /** The download URLs of one result's slices, for one response. */
  final class Downloads {
    private final Membership membership;
    private final long planHash;
    private final long tokenId;
    private final long epochMillis;
    private final List<Node> relays;
    private final List<Node> fallbackRelays;
    private int nextRelayIndex;

    private Downloads(LeaderServices leader, long planHash, long tokenId) {
      membership = leader.membership();
      this.planHash = planHash;
      this.tokenId = tokenId;
      epochMillis = leader.term().getLoop().getEpochMillis();
      Map<Boolean, List<Node>> nodesByIsFallback = partitionRelays(membership, getRelays(leader));
      relays = nodesByIsFallback.getOrDefault(false, List.of());
      fallbackRelays = nodesByIsFallback.getOrDefault(true, List.of());
    }

    /** Fails unless there is a relay. A relay has a slice recomputed if it can read no copy. */
    void checkRelays() {
      if (relays.isEmpty()) {
        throw createNoRelayError(membership);
      }
    }

    /** Returns alternatives, starting with a healthy compute node that has the slice on disk. */
    List<Node> chooseServers(SliceResult slice) {
      List<Node> servers = new ArrayList<>();
      getCopyNodes(slice).stream()
          .filter(node -> !node.isStorage() && isHealthy(node))
          .forEach(servers::add);
      for (int count = 0;
          count < relays.size() && servers.size() < MAX_DOWNLOAD_URL_COUNT;
          count++) {
        Node relay = relays.get(nextRelayIndex++ % relays.size());
        if (!servers.contains(relay)) {
          servers.add(relay);
        }
      }
      for (Node relay : fallbackRelays) {
        if (servers.size() < MAX_DOWNLOAD_URL_COUNT && !servers.contains(relay)) {
          servers.add(relay);
        }
      }
      return servers;
    }

    /** Returns the slice's URL on each node of {@link #chooseServers}. */
    List<String> createUrls(SliceResult slice) {
      List<String> addresses = getCopyNodes(slice).stream().map(Node::getAddress).toList();
      return chooseServers(slice).stream()
          .map(
              node ->
                  dataUrls.createDownloadUrl(
                      node.getInfo().getHttpUrl(),
                      planHash,
                      slice.getSlice(),
                      slice.getLength(),
                      addresses,
                      tokenId,
                      epochMillis))
          .toList();
    }

    /** Returns the registered nodes of the slice's copies, the healthy ones first. */
    private List<Node> getCopyNodes(SliceResult slice) {
      return membership.findNodes(slice.getCopiesList()).stream()
          .sorted(Comparator.comparing(node -> !isHealthy(node)))
          .toList();
    }

    private boolean isHealthy(Node node) {
      return node.isLive() && !membership.isLate(node) && !node.isSlow();
    }
  }

  /** Returns the healthy compute nodes in random order, or if there is none, any that may work. */
  private static List<Node> getRelays(LeaderServices leader) {
    Membership membership = leader.membership();
    List<Node> possible =
        membership.getNodes(node -> !node.isStorage() && node.permits(Permission.READ));
    List<Node> healthy =
        possible.stream()
            .filter(node -> node.permits(Permission.SCHEDULE) && !membership.isLate(node))
            .toList();
    List<Node> relays = new ArrayList<>(healthy.isEmpty() ? possible : healthy);
    Collections.shuffle(relays, leader.term().getRandom());
    return relays;
  }

  /** Maps true to the degraded nodes, unless all {@code relays} are, and false to the others. */
  private static Map<Boolean, List<Node>> partitionRelays(
      Membership membership, List<Node> relays) {
    List<String> degradedNodeIds = membership.getDegradedNodeIds();
    // That list is empty if most nodes are cut off from storage, yet any other relay is better.
    Predicate<Node> isDegraded =
        node ->
            degradedNodeIds.contains(node.getId()) || node.getHeartbeat().getIsStorageUnreachable();
    boolean areAllDegraded = relays.stream().allMatch(isDegraded);
    return relays.stream()
        .collect(Collectors.partitioningBy(node -> !areAllDegraded && isDegraded.test(node)));
  }

  private static boolean isFull(Node node) {
    return node.isLive() && node.getHeartbeat().getFreeDiskBytes() <= 0;
  }

  private static KelvinException createNoRelayError(Membership membership) {
    return new KelvinException(
        ErrorCode.UNAVAILABLE,
        "uploads and downloads need a live compute node; "
            + membership.describeUnavailableNodes(false));
  }
}
