package io.kelvin.consensus;

/**
 * A member of the Raft group.
 *
 * @param id the coordinator's node id
 * @param address host:port of the coordinator's transport, which carries Raft's calls too
 */
public record RaftMember(String id, String address) {}
