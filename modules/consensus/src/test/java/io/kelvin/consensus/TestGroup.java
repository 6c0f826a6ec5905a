package io.kelvin.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import com.google.protobuf.StringValue;
import io.kelvin.consensus.proto.MemberStatus;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.Envelope;
import io.kelvin.transport.IoThreads;
import io.kelvin.transport.Method;
import io.kelvin.transport.NettyTransport;
import io.kelvin.transport.Secret;
import io.kelvin.transport.ThreadEventLoop;
import io.kelvin.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/** Real Ratis servers on loopback, with partitions and disks that a test can wipe or roll back. */
final class TestGroup implements AutoCloseable {
  static final Secret SECRET = new Secret("the secret of the test cluster");

  private static final int ELECTION_TIMEOUT_MILLIS = 200;
  private static final long WAIT_TIMEOUT_MILLIS = 60_000;

  private final Path directory;
  private final IoThreads threads = new IoThreads(1, 1 << 20);
  private final Map<String, Endpoint> endpoints = new ConcurrentHashMap<>();
  private final Map<String, Member> running = new ConcurrentHashMap<>();
  private final Set<String> isolatedAddresses = ConcurrentHashMap.newKeySet();
  private final Map<Long, String> leadersByTerm = new ConcurrentHashMap<>();
  private final List<String> violations = new CopyOnWriteArrayList<>();
  private Map<Long, String> leadersAtLastStop = Map.of();
  private List<String> configuredIds;
  private long snapshotThresholdBytes = 32 << 20;
  private int warmUpEntryCount;
  private boolean hasIdentities;
  private volatile boolean areVotesDropped;
  private volatile boolean areStateTransfersDropped;
  private int electionTimeoutMillis = ELECTION_TIMEOUT_MILLIS;

  /** A member's port, which outlives its restarts so that no other test can take it. */
  private final class Endpoint implements Transport {
    final NettyTransport netty;
    final Map<Integer, Handler<?, ?>> handlers = new ConcurrentHashMap<>();
    final Set<Integer> registeredIds = ConcurrentHashMap.newKeySet();
    final AtomicInteger voteRequestCount = new AtomicInteger();
    volatile boolean isCandidacyBlocked;

    Endpoint(Secret secret) {
      netty = new NettyTransport(threads, NettyTransport.Options.forLoopback(secret));
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<Envelope<R>> exchange(
        String address, Method<Q, R> method, Envelope<Q> request, long timeoutMillis) {
      boolean isVoteRequest = method.equals(RaftMethods.REQUEST_VOTE);
      if (isVoteRequest) {
        voteRequestCount.incrementAndGet();
      }
      if (areStateTransfersDropped && method.equals(RaftMethods.READ_STATE)) {
        return CompletableFuture.failedFuture(
            new KelvinException(ErrorCode.UNAVAILABLE, "dropped"));
      }
      if ((isVoteRequest && (areVotesDropped || isCandidacyBlocked))
          || isolatedAddresses.contains(address)
          || isolatedAddresses.contains(netty.getAddress())) {
        return new CompletableFuture<Envelope<R>>().orTimeout(timeoutMillis, TimeUnit.MILLISECONDS);
      }
      return netty.exchange(address, method, request, timeoutMillis);
    }

    @Override
    @SuppressWarnings("unchecked")
    public <Q extends MessageLite, R extends MessageLite> void register(
        Method<Q, R> method, Handler<Q, R> handler) {
      handlers.put(method.id(), handler);
      if (registeredIds.add(method.id())) {
        netty.register(
            method,
            request -> {
              Handler<Q, R> current = (Handler<Q, R>) handlers.get(method.id());
              if (current == null) {
                throw new KelvinException(ErrorCode.UNAVAILABLE, "the member is stopped");
              }
              return current.handle(request);
            });
      }
    }
  }

  /** One run of a member. */
  final class Member implements ReplicatedLog.Listener {
    final String id;
    final ListState state = new ListState();
    final ThreadEventLoop loop;
    final LogIdentity identity;
    final RatisLog<StringValue, Integer> log;
    volatile long leaderTerm;

    /** The first exception that escaped on the loop, which would stop a node's process. */
    volatile Throwable failure;

    Member(RaftOptions options) {
      id = options.selfId();
      loop = new ThreadEventLoop(id);
      identity = hasIdentities ? new LogIdentity(options.directory()) : null;
      Transport transport =
          hasIdentities ? new IdentityTransport(getEndpoint(id), identity, id) : getEndpoint(id);
      log = new RatisLog<>(options, state, loop, transport);
      loop.execute(() -> Thread.currentThread().setUncaughtExceptionHandler(this::recordFailure));
      loop.execute(() -> log.start(this));
    }

    private void recordFailure(Thread thread, Throwable exception) {
      if (failure == null) {
        failure = exception;
        System.err.println(thread.getName() + " failed: " + exception);
      }
    }

    @Override
    public void onLeadershipAcquired(long term) {
      if (leaderTerm != 0 || leadersByTerm.put(term, id) != null) {
        violations.add(id + " became a second leader of term " + term);
      }
      leaderTerm = term;
    }

    @Override
    public void onLeadershipLost() {
      leaderTerm = 0;
    }

    <T> T evaluate(Supplier<T> supplier) {
      return CompletableFuture.supplyAsync(supplier, loop).join();
    }

    CompletableFuture<Integer> submit(String value) {
      return evaluate(() -> log.submit(StringValue.of(value)));
    }

    boolean isReady() {
      return evaluate(log::isReady);
    }

    List<String> getValues() {
      return evaluate(state::getValues);
    }
  }

  TestGroup(Path directory, String... ids) {
    this.directory = directory;
    configuredIds = List.of(ids);
  }

  void setConfiguredIds(String... ids) {
    configuredIds = List.of(ids);
  }

  void setSnapshotThresholdBytes(long byteCount) {
    snapshotThresholdBytes = byteCount;
  }

  /** Gives the members that start from now on an {@link IdentityTransport}. */
  void enableIdentities() {
    hasIdentities = true;
  }

  /** Allows the terms so far to have a leader again, as they do in another history. */
  void forgetTerms() {
    leadersByTerm.clear();
  }

  void setWarmUpEntryCount(int count) {
    warmUpEntryCount = count;
  }

  void setElectionTimeoutMillis(int millis) {
    electionTimeoutMillis = millis;
  }

  /** Moves a stopped member to a new port, whose connections need {@code secret}. */
  void rebindMember(String id, Secret secret) {
    Endpoint previous = endpoints.put(id, new Endpoint(secret));
    if (previous != null) {
      endpoints.put(id + "@" + previous.netty.getAddress(), previous);
    }
  }

  private Endpoint getEndpoint(String id) {
    return endpoints.computeIfAbsent(id, _ -> new Endpoint(SECRET));
  }

  List<RaftMember> getConfiguredMembers() {
    return configuredIds.stream()
        .map(id -> new RaftMember(id, getEndpoint(id).netty.getAddress()))
        .toList();
  }

  Path getDirectory(String id) {
    return directory.resolve(id);
  }

  Member getMember(String id) {
    return running.get(id);
  }

  Member startMember(String id, boolean allowMissingMembers) {
    Member member =
        new Member(
            new RaftOptions(
                id,
                getConfiguredMembers(),
                getDirectory(id),
                allowMissingMembers,
                electionTimeoutMillis,
                snapshotThresholdBytes,
                warmUpEntryCount));
    running.put(id, member);
    return member;
  }

  Member startMember(String id) {
    return startMember(id, false);
  }

  /** Starts the configured members that are stopped, and waits until all are ready. */
  Member startAll() {
    configuredIds.stream().filter(id -> !running.containsKey(id)).forEach(this::startMember);
    waitUntil("all members are ready", () -> running.values().stream().allMatch(Member::isReady));
    return waitForLeader();
  }

  void stopMember(String id) {
    getEndpoint(id).handlers.clear();
    Member member = running.remove(id);
    member.log.close();
    member.loop.close();
    leadersAtLastStop = Map.copyOf(leadersByTerm);
  }

  void stopAll() {
    List.copyOf(running.keySet()).forEach(this::stopMember);
  }

  void setIsolated(String id, boolean isIsolated) {
    String address = getEndpoint(id).netty.getAddress();
    if (isIsolated) {
      isolatedAddresses.add(address);
    } else {
      isolatedAddresses.remove(address);
    }
  }

  /** Delivers {@code request} to a member, even if it is isolated. */
  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callMember(
      String id, Method<Q, R> method, Q request) {
    NettyTransport netty = getEndpoint(id).netty;
    return netty.call(netty.getAddress(), method, request, WAIT_TIMEOUT_MILLIS);
  }

  void waitForStatus(String id, Predicate<MemberStatus> condition) {
    waitUntil(
        "the status of " + id + " meets the condition",
        () ->
            callMember(id, RaftMethods.GET_STATUS, Empty.getDefaultInstance())
                .handle((status, failure) -> failure == null && condition.test(status))
                .join());
  }

  /** Makes the vote requests of all members time out. */
  void setVotesDropped(boolean areDropped) {
    areVotesDropped = areDropped;
  }

  void setStateTransfersDropped(boolean areDropped) {
    areStateTransfersDropped = areDropped;
  }

  /** Makes one member's vote requests time out, so that it never leads. */
  void blockCandidacy(String id) {
    getEndpoint(id).isCandidacyBlocked = true;
  }

  void allowCandidacy(String id) {
    getEndpoint(id).isCandidacyBlocked = false;
  }

  /** Stops a member once it has recorded that it waits for missing members. */
  void stopWhenWaiting(String id) {
    waitUntil(id + " waits", () -> Files.exists(getDirectory(id).resolve("waiting")));
    stopMember(id);
  }

  /** Returns whether a member's disk has the log segment that starts at index 0. */
  boolean hasFirstSegment(String id) {
    Path segments = getDirectory(id).resolve(RatisSettings.GROUP_ID.getUuid() + "/current");
    return Stream.of(segments.toFile().list())
        .anyMatch(name -> name.startsWith("log_0-") || name.equals("log_inprogress_0"));
  }

  /** Waits until a member next asks for votes. */
  void waitForCandidacy(String id) {
    AtomicInteger requestCount = getEndpoint(id).voteRequestCount;
    int initialCount = requestCount.get();
    waitUntil(id + " asks for votes", () -> requestCount.get() > initialCount);
  }

  /** Deposes the leader, and returns its successor once all members agree with that. */
  Member forceElection() {
    String leaderId = waitForLeader().id;
    setIsolated(leaderId, true);
    Member successor = waitForLeader();
    setIsolated(leaderId, false);
    waitUntil(leaderId + " steps down", () -> getMember(leaderId).leaderTerm == 0);
    waitForAgreement();
    return successor;
  }

  void wipeDisk(String id) throws IOException {
    FileUtils.deleteFully(getDirectory(id));
  }

  /** Copies the disk of a stopped member. */
  void saveDisk(String id) throws IOException {
    Path source = getDirectory(id);
    Path target = getDirectory(id + ".saved");
    FileUtils.deleteFully(target);
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(source.relativize(file)));
      }
    }
  }

  /** Replaces the disk of a stopped member with its copy. */
  void rollBackDisk(String id) throws IOException {
    wipeDisk(id);
    Files.move(getDirectory(id + ".saved"), getDirectory(id));
  }

  /** Returns the leader of the highest term among the members that are not isolated. */
  Optional<Member> findLeader() {
    return running.values().stream()
        .filter(member -> member.leaderTerm != 0)
        .filter(member -> !isolatedAddresses.contains(getEndpoint(member.id).netty.getAddress()))
        .max(Comparator.comparingLong(member -> member.leaderTerm));
  }

  Member waitForLeader() {
    AtomicReference<Member> leader = new AtomicReference<>();
    waitUntil(
        "a member leads",
        () -> {
          findLeader().ifPresent(leader::set);
          return leader.get() != null;
        });
    return leader.get();
  }

  List<String> getOtherIds(String id) {
    return configuredIds.stream().filter(other -> !other.equals(id)).toList();
  }

  /** Commits {@code value} at least once. */
  void commit(String value) {
    waitUntil(
        "the value commits",
        () -> {
          Member leader = waitForLeader();
          // The loop of a member that is stopped meanwhile never completes the future.
          return CompletableFuture.supplyAsync(
                  () -> leader.log.submit(StringValue.of(value)), leader.loop)
              .thenCompose(result -> result)
              .orTimeout(10L * electionTimeoutMillis, TimeUnit.MILLISECONDS)
              .handle((_, failure) -> failure == null)
              .join();
        });
  }

  /** Returns the completed call of the first leader that does not fail it with NOT_LEADER. */
  <T> CompletableFuture<T> callLeader(Function<Member, CompletableFuture<T>> call) {
    AtomicReference<CompletableFuture<T>> result = new AtomicReference<>();
    waitUntil(
        "a leader completes the call",
        () -> {
          Member leader = waitForLeader();
          result.set(leader.evaluate(() -> call.apply(leader)));
          return result
              .get()
              .handle(
                  (_, failure) ->
                      failure == null
                          || KelvinException.from(failure).getCode() != ErrorCode.NOT_LEADER)
              .join();
        });
    return result.get();
  }

  /** Waits until every running member has the leader's values, and returns the distinct ones. */
  List<String> waitForAgreement() {
    waitUntil(
        "the members agree",
        () -> {
          Member leader = waitForLeader();
          return running.values().stream()
              .allMatch(member -> member.getValues().equals(leader.getValues()));
        });
    return waitForLeader().getValues().stream().distinct().toList();
  }

  /**
   * Fails if, for ten election timeouts, a member commits or reads, or one has been elected since
   * the last stop. A deposed leader that has not noticed yet is allowed, but is tested too.
   */
  void assertUnavailable() {
    for (int round = 0; round < 100; round++) {
      for (Member member : running.values()) {
        CompletableFuture<Void> barrier = member.evaluate(member.log::awaitReadBarrier);
        assertEquals(ErrorCode.NOT_LEADER, getErrorCode(member.submit("never committed")));
        assertEquals(ErrorCode.NOT_LEADER, getErrorCode(barrier));
      }
      assertEquals(leadersAtLastStop, leadersByTerm);
      sleepMillis(electionTimeoutMillis / 10);
    }
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(WAIT_TIMEOUT_MILLIS);
    while (!condition.getAsBoolean()) {
      assertTrue(System.nanoTime() < deadline, "timed out waiting until " + description);
      sleepMillis(5);
    }
  }

  static void sleepMillis(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  static ErrorCode getErrorCode(CompletableFuture<?> future) {
    return KelvinException.from(assertThrows(CompletionException.class, future::join)).getCode();
  }

  @Override
  public void close() {
    stopAll();
    endpoints.values().forEach(endpoint -> endpoint.netty.close());
    threads.close();
    assertEquals(List.of(), violations);
  }
}
