package io.kelvin.driver;

import io.kelvin.protocol.Leader;
import io.kelvin.protocol.MemoryLender;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Transport;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * The environment of a node's drivers.
 *
 * @param planningThreads runs the planner, which can take too long for the event loop. It has a
 *     thread for each job; the drivers limit those
 * @param random used on {@code loop} only
 */
public record DriverContext(
    NodeInfo node,
    EventLoop loop,
    Transport transport,
    Leader leader,
    Executor planningThreads,
    MemoryLender memoryLender,
    RandomGenerator random) {}
