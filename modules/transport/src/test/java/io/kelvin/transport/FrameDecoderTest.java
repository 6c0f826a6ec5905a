package io.kelvin.transport;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.DecoderException;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Seeded fuzzing of the wire decoders. */
class FrameDecoderTest {
  private static final int SEED_COUNT = 3000;
  private static final int MAX_LENGTH = 1 << 16;

  private final PayloadPool pool =
      new PayloadPool(ByteBufAllocator.DEFAULT, new PayloadArena(1 << 20));

  @Test
  void decodesAnyFragmentation() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<Frame> frames = createFrames(random);
      assertEquals(frames.size(), decode(encode(frames), frames, random), "seed " + seed);
    }
  }

  @Test
  void yieldsOnlyIntactFramesFromADamagedStream() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<Frame> frames = createFrames(random);
      byte[] bytes = encode(frames);
      switch (random.nextInt(4)) {
        case 0 -> bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
        case 1 -> bytes[random.nextInt(Frame.HEADER_LENGTH)] ^= (byte) random.nextInt(1, 256);
        case 2 -> bytes = Arrays.copyOf(bytes, random.nextInt(bytes.length));
        default -> random.nextBytes(bytes);
      }
      assertTrue(decode(bytes, frames, random) < frames.size(), "seed " + seed);
    }
  }

  @Test
  void passesNothingFromAPeerWithoutTheSecret() {
    Secret secret = new Secret("the secret of the test cluster");
    byte[] validPrefix = "KLVN\7\0\7".getBytes(StandardCharsets.UTF_8);
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      byte[] bytes = new byte[random.nextInt(55, 71)];
      random.nextBytes(bytes);
      System.arraycopy(validPrefix, 0, bytes, 0, seed % 2 * validPrefix.length);
      EmbeddedChannel channel =
          new EmbeddedChannel(new Handshake.Server(secret, WireVersions.SUPPORTED, null, () -> {}));
      assertThrows(
          DecoderException.class, () -> channel.writeInbound(Unpooled.wrappedBuffer(bytes)));
      assertNull(channel.readInbound());
      channel.finishAndReleaseAll();
    }
  }

  private static List<Frame> createFrames(SplittableRandom random) {
    List<Frame> frames = new ArrayList<>();
    for (int index = random.nextInt(4); index >= 0; index--) {
      Payload payload = Payload.wrap(ByteBuffer.wrap(createBytes(random)));
      frames.add(
          new Frame(
              random.nextInt(Frame.REQUEST, Frame.ERROR + 1),
              random.nextInt(1 << 16),
              random.nextInt(),
              createBytes(random),
              payload));
    }
    return frames;
  }

  private static byte[] createBytes(SplittableRandom random) {
    byte[] bytes = new byte[random.nextInt(1 << random.nextInt(17))];
    random.nextBytes(bytes);
    return bytes;
  }

  private byte[] encode(List<Frame> frames) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    EmbeddedChannel channel = new EmbeddedChannel();
    for (Frame frame : frames) {
      frame.writeTo(channel, pool);
      for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
        output.writeBytes(ByteBufUtil.getBytes(part));
        part.release();
      }
    }
    return output.toByteArray();
  }

  @Test
  void reportsTheProgressOfIncompleteAndCompleteFrames() {
    FrameDecoder decoder =
        new FrameDecoder(pool, new ByteBudget(MAX_LENGTH), MAX_LENGTH, MAX_LENGTH);
    List<Integer> methodIds = new ArrayList<>();
    decoder.setProgressListener(methodIds::add);
    EmbeddedChannel channel = new EmbeddedChannel(decoder);
    byte[] bytes = encode(List.of(new Frame(Frame.RESPONSE, 7, 0, new byte[100], Payload.EMPTY)));
    channel.writeInbound(Unpooled.wrappedBuffer(bytes, 0, 50));
    assertEquals(List.of(7), methodIds);
    channel.writeInbound(Unpooled.wrappedBuffer(bytes, 50, bytes.length - 50));
    assertEquals(List.of(7, 7), methodIds);
    channel.finishAndReleaseAll();
  }

  @Test
  void closesAPausedConnectionThatKeepsDelivering() {
    ByteBudget budget = new ByteBudget(MAX_LENGTH);
    assertTrue(budget.acquire(MAX_LENGTH).isDone());
    FrameDecoder decoder = new FrameDecoder(pool, budget, MAX_LENGTH, MAX_LENGTH);
    EmbeddedChannel channel = new EmbeddedChannel(decoder);
    channel.config().setRecvByteBufAllocator(decoder.createReceiveAllocator());
    ByteBuf header = Unpooled.buffer().writeZero(Frame.HEADER_LENGTH);
    channel.writeInbound(header.setByte(0, Frame.REQUEST).setInt(12, MAX_LENGTH));
    channel.writeInbound(Unpooled.wrappedBuffer(new byte[64 << 10]));
    assertTrue(channel.isOpen());

    ByteBuf excess = Unpooled.wrappedBuffer(new byte[64 << 10]);
    channel.writeInbound(excess);
    assertFalse(channel.isOpen());
    assertEquals(0, excess.refCnt());
  }

  @Test
  void reportsOnlyTheReadsOfASlowFrame() {
    AtomicInteger slowReadCount = new AtomicInteger();
    FrameDecoder decoder =
        new FrameDecoder(pool, new ByteBudget(MAX_LENGTH), MAX_LENGTH, MAX_LENGTH);
    decoder.setSlowReadListener(slowReadCount::incrementAndGet);
    EmbeddedChannel channel = new EmbeddedChannel(decoder);
    channel.freezeTime();
    byte[] bytes = encode(List.of(new Frame(Frame.RESPONSE, 1, 1, new byte[100], Payload.EMPTY)));
    for (int delayMillis : new int[] {200, 200, 600, 200, 200}) {
      channel.writeInbound(Unpooled.wrappedBuffer(bytes, 0, 50));
      for (int millis = 0; millis < delayMillis; millis += 100) {
        channel.advanceTimeBy(100, TimeUnit.MILLISECONDS);
        channel.runScheduledPendingTasks();
      }
      assertEquals(0, slowReadCount.get());
      channel.writeInbound(Unpooled.wrappedBuffer(bytes, 50, bytes.length - 50));
      assertEquals(delayMillis > 200 ? 1 : 0, slowReadCount.getAndSet(0));
    }
  }

  /** Returns how many frames decode, having checked them and that nothing leaks. */
  private int decode(byte[] bytes, List<Frame> expectedFrames, SplittableRandom random) {
    int capacity = 8 * MAX_LENGTH;
    ByteBudget budget = new ByteBudget(capacity);
    EmbeddedChannel channel =
        new EmbeddedChannel(new FrameDecoder(pool, budget, MAX_LENGTH, MAX_LENGTH));
    List<ByteBuf> fragments = new ArrayList<>();
    for (int offset = 0; offset < bytes.length; ) {
      int length = Math.min(bytes.length - offset, 1 + random.nextInt(1 << random.nextInt(16)));
      fragments.add(Unpooled.wrappedBuffer(bytes, offset, length));
      offset += length;
      try {
        channel.writeInbound(fragments.getLast());
      } catch (CorruptedFrameException _) {
        // The one permitted failure.
      }
    }
    int count = 0;
    for (Frame frame = channel.readInbound(); frame != null; frame = channel.readInbound()) {
      Frame expected = expectedFrames.get(count++);
      assertEquals(
          List.of(expected.type(), expected.methodId(), expected.callId()),
          List.of(frame.type(), frame.methodId(), frame.callId()));
      assertArrayEquals(expected.message(), frame.message());
      assertEquals(expected.payload().getBuffer(), frame.payload().getBuffer());
      frame.payload().close();
    }
    assertFalse(channel.finish());
    fragments.forEach(fragment -> assertEquals(0, fragment.refCnt()));
    assertTrue(budget.acquire(capacity).isDone());
    return count;
  }
}
