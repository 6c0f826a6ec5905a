package io.kelvin.consensus;

import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Ratis's configuration. journal/raft-latency.md has the effect of each choice. */
final class RatisSettings {
  static final RaftGroupId GROUP_ID = RaftGroupId.valueOf(new UUID(0, 1));

  /** The limit on one command, and so on one log entry. */
  static final int MAX_COMMAND_BYTES = 6 << 20;

  /** The limit on the entries in one request. */
  static final int MAX_APPEND_BYTES = MAX_COMMAND_BYTES + (1 << 20);

  private RatisSettings() {}

  static Path getGroupDirectory(Path raftDirectory) {
    return raftDirectory.resolve(GROUP_ID.getUuid().toString());
  }

  /** Returns the directory of the log segments, {@code raft-meta} and {@code raft-meta.conf}. */
  static Path getLogDirectory(Path raftDirectory) {
    return getGroupDirectory(raftDirectory).resolve("current");
  }

  static RaftProperties createProperties(RaftOptions options) {
    RaftProperties properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new TransportRpcType());
    RaftServerConfigKeys.setStorageDir(properties, List.of(options.directory().toFile()));
    configureElections(properties, options.electionTimeoutMillis());

    RaftServerConfigKeys.ThreadPool.setClientCached(properties, false);
    RaftServerConfigKeys.ThreadPool.setClientSize(properties, 1);
    // Nothing is retried under the same call id; commands are idempotent instead.
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, toDuration(5000));

    // An entry that records each new commit index would double the number of fsyncs.
    RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
    RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(properties, false);
    RaftServerConfigKeys.Log.Appender.setBufferByteLimit(
        properties, SizeInBytes.valueOf(MAX_APPEND_BYTES));
    RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(
        properties, SizeInBytes.valueOf(4 << 20));

    RaftServerConfigKeys.Log.setSegmentSizeMax(
        properties, SizeInBytes.valueOf(options.snapshotThresholdBytes() / 4));
    RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 2);
    RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
    // Otherwise a member that is down would stop compaction.
    RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
    return properties;
  }

  private static void configureElections(RaftProperties properties, int timeoutMillis) {
    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, toDuration(timeoutMillis));
    RaftServerConfigKeys.Rpc.setTimeoutMax(properties, toDuration(timeoutMillis * 8L / 5));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(properties, toDuration(timeoutMillis / 2));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, toDuration(timeoutMillis));
    RaftServerConfigKeys.Rpc.setSleepTime(properties, toDuration(timeoutMillis / 5));
    // A leader that lost its majority may stand again after this long; the default is 10 s.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
        properties, toDuration(2L * timeoutMillis));
    // A follower whose own timer ran this late was starved, and does not suspect the leader.
    RaftServerConfigKeys.setSleepDeviationThreshold(properties, timeoutMillis / 5);
    // A member must survive a pause of any length.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));
    RaftServerConfigKeys.setStagingTimeout(properties, toDuration(30_000));
  }

  private static TimeDuration toDuration(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
