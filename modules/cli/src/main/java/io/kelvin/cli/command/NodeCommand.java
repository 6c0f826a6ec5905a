package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.ByteSize;
import io.kelvin.cli.console.Flag;
import io.kelvin.cli.console.Terminal;
import io.kelvin.cli.launcher.Installation;
import io.kelvin.cli.launcher.JvmSizing;
import io.kelvin.cli.launcher.Role;
import io.kelvin.cluster.NodeConfig;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Replaces this process with a node's JVM, so that a service manager supervises the node itself.
 */
final class NodeCommand implements Command {
  static final Flag COORDINATOR_MEMORY =
      new Flag("coordinator-memory", "SIZE", "The largest heap of a coordinator (4GiB)");

  static long getCoordinatorBytes(Arguments arguments, long defaultBytes) {
    return arguments.getBytes(COORDINATOR_MEMORY, defaultBytes, 64 * ByteSize.MIB);
  }

  @Override
  public List<Flag> getFlags() {
    return List.of(COORDINATOR_MEMORY);
  }

  @Override
  public int run(Arguments arguments, Terminal terminal) {
    Path configFile = Path.of(arguments.getOperand(0));
    List<String> overrides = arguments.getOperands().subList(1, arguments.getOperands().size());
    NodeConfig config = NodeConfig.load(configFile, overrides);
    Role role =
        switch (config.role()) {
          case NODE_ROLE_STORAGE -> Role.STORAGE;
          case NODE_ROLE_COMPUTE -> Role.COMPUTE;
          default -> Role.COORDINATOR;
        };
    long memoryBytes =
        role == Role.COMPUTE
            ? config.memoryBudgetBytes()
            : getCoordinatorBytes(arguments, JvmSizing.DEFAULT_COORDINATOR_BYTES);
    List<String> command = new ArrayList<>(List.of("/usr/bin/env"));
    Installation.getNodeEnvironment().forEach((name, value) -> command.add(name + "=" + value));
    JvmSizing sizing = new JvmSizing(role, memoryBytes, config.coreCount());
    command.addAll(
        Installation.createNodeCommand(
            sizing,
            config.cluster().tls() == null ? List.of() : sizing.getTlsOptions(),
            configFile,
            overrides));
    throw replaceProcess(command);
  }

  /** Calls execv, which returns only if it fails. */
  private static KelvinException replaceProcess(List<String> command) {
    Linker linker = Linker.nativeLinker();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment argv = arena.allocate(ValueLayout.ADDRESS, command.size() + 1L);
      for (int index = 0; index < command.size(); index++) {
        argv.setAtIndex(ValueLayout.ADDRESS, index, arena.allocateFrom(command.get(index)));
      }
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("execv"),
              FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.ADDRESS, ValueLayout.ADDRESS))
          .invoke(argv.getAtIndex(ValueLayout.ADDRESS, 0), argv);
      return new KelvinException(ErrorCode.INTERNAL, "cannot execute " + command.getFirst());
    } catch (Throwable failure) {
      return KelvinException.from(failure);
    }
  }
}
