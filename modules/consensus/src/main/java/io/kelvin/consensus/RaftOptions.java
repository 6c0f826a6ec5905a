package io.kelvin.consensus;

import java.nio.file.Path;
import java.util.List;

/**
 * The configuration of one member.
 *
 * @param members every member, this one included. It founds a new group; afterwards the log decides
 *     who is a member, and this list only supplies their current addresses.
 * @param directory holds the log and its snapshots
 * @param allowMissingMembers lets a restarted member vote after comparing logs with a majority
 *     instead of with all members. It gains availability while a member is down for good. It is off
 *     by default because it loses commits if a disk of that majority is empty or old. It applies
 *     only to the start that {@link MissingMembersPermit} describes.
 * @param electionTimeoutMillis the shortest silence of a leader that starts an election
 * @param snapshotThresholdBytes the least growth of the log between two snapshots
 * @param warmUpEntryCount the number of empty entries that a process commits when it first leads,
 *     so that the JIT compiles the commit path on every member; see journal/raft-latency.md
 */
public record RaftOptions(
    String selfId,
    List<RaftMember> members,
    Path directory,
    boolean allowMissingMembers,
    int electionTimeoutMillis,
    long snapshotThresholdBytes,
    int warmUpEntryCount) {

  /**
   * Creates options with the default election timeout and warm-up. The log's cache holds about
   * {@code snapshotThresholdBytes} of entries.
   */
  public RaftOptions(
      String selfId,
      List<RaftMember> members,
      Path directory,
      boolean allowMissingMembers,
      long snapshotThresholdBytes) {
    this(selfId, members, directory, allowMissingMembers, 500, snapshotThresholdBytes, 1000);
  }
}
