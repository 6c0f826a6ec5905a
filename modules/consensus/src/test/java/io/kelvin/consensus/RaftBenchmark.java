package io.kelvin.consensus;

import com.google.protobuf.StringValue;
import io.kelvin.transport.HostPort;
import io.kelvin.transport.IoThreads;
import io.kelvin.transport.NettyTransport;
import io.kelvin.transport.ThreadEventLoop;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures three members, each a process on loopback.
 *
 * <p>Arguments: an empty directory, and {@code latency}, {@code failover} or {@code starvation}.
 * The last counts elections for a minute beside 64 spinning threads; confine it to one core.
 */
public final class RaftBenchmark {
  private static final int FAILOVER_COUNT = 12;

  private final Path directory;
  private final List<String> addresses = new ArrayList<>();
  private final Process[] processes = new Process[3];

  /** The indices of members that have just committed a command as leader. */
  private final BlockingQueue<Integer> leaders = new LinkedBlockingQueue<>();

  private RaftBenchmark(Path directory) throws IOException {
    this.directory = directory;
    for (int index = 0; index < processes.length; index++) {
      try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        addresses.add("127.0.0.1:" + socket.getLocalPort());
      }
    }
  }

  public static void main(String[] arguments) throws Exception {
    RaftBenchmark benchmark = new RaftBenchmark(Path.of(arguments[0]));
    try {
      benchmark.runScenario(arguments[1]);
    } finally {
      Arrays.stream(benchmark.processes).filter(Objects::nonNull).forEach(Process::destroyForcibly);
    }
  }

  private void runScenario(String scenario) throws Exception {
    long start = System.nanoTime();
    for (int index = 0; index < processes.length; index++) {
      startMember(index);
    }
    int leader = leaders.take();
    System.out.printf("first commit after %d ms%n", (System.nanoTime() - start) / 1_000_000);
    switch (scenario) {
      case "latency" -> {
        Thread.sleep(10_000);
        processes[leader].getOutputStream().write('\n');
        processes[leader].getOutputStream().flush();
        processes[leader].waitFor();
      }
      case "failover" -> measureFailover(measureFailover(leader, "KILL"), "STOP");
      case "starvation" -> {
        for (int index = 0; index < 64; index++) {
          Thread.ofPlatform().daemon().start(RaftBenchmark::spinForever);
        }
        Thread.sleep(60_000);
        System.out.printf("elections in 60 s: %d%n", leaders.size());
      }
      default -> throw new IllegalArgumentException("unknown scenario " + scenario);
    }
  }

  private static void spinForever() {
    while (true) {
      Thread.onSpinWait();
    }
  }

  private int measureFailover(int firstLeader, String signal) throws Exception {
    int leader = firstLeader;
    long[] millis = new long[FAILOVER_COUNT];
    for (int round = 0; round < FAILOVER_COUNT; round++) {
      Thread.sleep(4000 + round * 71L);
      for (Integer next; (next = leaders.poll()) != null; leader = next) {
        System.out.println("an election without a fault");
      }
      int formerLeader = leader;
      sendSignal(formerLeader, signal);
      long start = System.nanoTime();
      leader = leaders.take();
      millis[round] = (System.nanoTime() - start) / 1_000_000;
      if (signal.equals("KILL")) {
        processes[formerLeader].waitFor();
        startMember(formerLeader);
      } else {
        sendSignal(formerLeader, "CONT");
      }
    }
    Arrays.sort(millis);
    System.out.printf("from %s to the next commit: %s ms%n", signal, Arrays.toString(millis));
    return leader;
  }

  private void sendSignal(int index, String signal) throws Exception {
    new ProcessBuilder("kill", "-" + signal, Long.toString(processes[index].pid()))
        .start()
        .waitFor();
  }

  private void startMember(int index) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(ProcessHandle.current().info().command().orElseThrow());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Member.class.getName()));
    command.addAll(List.of(directory.toString(), Integer.toString(index)));
    command.addAll(addresses);
    processes[index] =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    BufferedReader output = processes[index].inputReader(StandardCharsets.UTF_8);
    Thread.ofVirtual().start(() -> output.lines().forEach(line -> handleLine(index, line)));
  }

  private void handleLine(int index, String line) {
    if (line.equals("leading")) {
      leaders.add(index);
    } else {
      System.out.println(line);
    }
  }

  /** One member. A line on its standard input makes it measure latency, and then exit. */
  public static final class Member implements ReplicatedLog.Listener {
    private static final StringValue COMMAND = StringValue.of("x".repeat(500));

    private final ThreadEventLoop loop = new ThreadEventLoop("member");
    private final RatisLog<StringValue, Integer> log;

    private Member(Path directory, int index, List<String> addresses) {
      List<RaftMember> members =
          IntStream.range(0, addresses.size())
              .mapToObj(member -> new RaftMember("m" + member, addresses.get(member)))
              .toList();
      HostPort address = HostPort.parse(addresses.get(index));
      NettyTransport transport =
          new NettyTransport(
              new IoThreads(1, 1 << 20),
              new NettyTransport.Options(
                  address, address.host(), TestGroup.SECRET, null, false, 64 << 20, 64 << 20));
      String id = members.get(index).id();
      RaftOptions options = new RaftOptions(id, members, directory.resolve(id), false, 32 << 20);
      log = new RatisLog<>(options, new ListState(), loop, transport);
    }

    public static void main(String[] arguments) throws IOException {
      List<String> addresses = List.of(arguments).subList(2, arguments.length);
      Member member = new Member(Path.of(arguments[0]), Integer.parseInt(arguments[1]), addresses);
      member.loop.execute(() -> member.log.start(member));
      if (System.in.read() >= 0) {
        member.measureLatency("first commits", 100, () -> member.log.submit(COMMAND));
        member.measureLatency("commit", 5000, () -> member.log.submit(COMMAND));
        member.measureLatency("read barrier", 5000, member.log::awaitReadBarrier);
        member.measureLatency("256 concurrent commits", 200, member::submitBurst);
      }
      Runtime.getRuntime().halt(0);
    }

    private CompletableFuture<?> submitBurst() {
      return CompletableFuture.allOf(
          Stream.generate(() -> log.submit(COMMAND)).limit(256).toArray(CompletableFuture[]::new));
    }

    private void measureLatency(String name, int count, Supplier<CompletableFuture<?>> operation) {
      double[] millis = new double[count];
      for (int index = 0; index < count; index++) {
        long start = System.nanoTime();
        CompletableFuture.supplyAsync(operation, loop).join().join();
        millis[index] = (System.nanoTime() - start) / 1e6;
      }
      Arrays.sort(millis);
      System.out.printf(
          "%s: median %.2f ms, p99 %.2f ms, maximum %.1f ms%n",
          name, millis[count / 2], millis[count * 99 / 100 - 1], millis[count - 1]);
    }

    @Override
    public void onLeadershipAcquired(long term) {
      log.submit(COMMAND).thenRun(() -> System.out.println("leading"));
    }

    @Override
    public void onLeadershipLost() {}
  }
}
