package io.kelvin.executor;

import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Transport;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * The environment of an executor.
 *
 * @param threads runs CPU-bound jobs, on as many threads as the node has cores
 * @param random used on {@code loop} only
 * @param spillDirectory an existing directory for temporary files
 */
public record ExecutorContext(
    NodeInfo node,
    EventLoop loop,
    Transport transport,
    Executor threads,
    RandomGenerator random,
    Path spillDirectory) {}
