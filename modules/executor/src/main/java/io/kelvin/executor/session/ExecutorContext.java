package io.kelvin.executor.session;

import io.kelvin.executor.cache.CacheDisk;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Transport;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;

/**
 * The environment of an executor.
 *
 * @param threads runs CPU-bound jobs, on as many threads as the node has cores
 * @param promotedThreads as many again, for the jobs of users who are behind their share
 * @param random used on {@code loop} only
 * @param spillDirectory an existing directory for temporary files
 * @param packWriter stores a slice pack on this node's disk
 */
public record ExecutorContext(
    NodeInfo node,
    EventLoop loop,
    Transport transport,
    Executor threads,
    Executor promotedThreads,
    RandomGenerator random,
    Path spillDirectory,
    CacheDisk cacheDisk,
    CacheDisk stateDisk,
    BiFunction<BlobId, ByteBuffer, CompletableFuture<BlobCopy>> packWriter) {}
