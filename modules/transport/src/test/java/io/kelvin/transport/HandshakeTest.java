package io.kelvin.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The negotiation of the wire version. */
final class HandshakeTest {
  private static final Secret SECRET = new Secret("the secret of the test cluster");

  @ParameterizedTest
  @CsvSource({"7, 7, 7, 7, 7", "7, 8, 7, 7, 7", "7, 7, 7, 8, 7", "7, 200, 8, 255, 200"})
  void selectsTheHighestCommonVersion(
      int clientMin, int clientMax, int serverMin, int serverMax, int expectedVersion) {
    EmbeddedChannel client = createClient(clientMin, clientMax);
    EmbeddedChannel server = createServer(serverMin, serverMax);
    server.writeInbound(client.<ByteBuf>readOutbound());
    client.writeInbound(server.<ByteBuf>readOutbound());
    server.writeInbound(client.<ByteBuf>readOutbound());
    assertEquals(expectedVersion, client.attr(Handshake.WIRE_VERSION).get());
    assertEquals(expectedVersion, server.attr(Handshake.WIRE_VERSION).get());
  }

  @Test
  void reportsBothRangesIfTheyAreDisjoint() {
    EmbeddedChannel client = createClient(7, 8);
    EmbeddedChannel server = createServer(9, 10);
    server.writeInbound(client.<ByteBuf>readOutbound());
    assertRejected(
        client, server.readOutbound(), "9 to 10 of the wire protocol, and this process 7 to 8");
  }

  @Test
  void rejectsAnAlteredRange() {
    EmbeddedChannel client = createClient(7, 8);
    EmbeddedChannel server = createServer(7, 8);
    server.writeInbound(client.<ByteBuf>readOutbound().copy().setByte(4, 7));
    assertRejected(client, server.readOutbound(), "different cluster secret");
  }

  private static void assertRejected(EmbeddedChannel client, ByteBuf reply, String expectedText) {
    String message =
        assertThrows(DecoderException.class, () -> client.writeInbound(reply)).getMessage();
    assertTrue(message.contains(expectedText), message);
    assertNull(client.readOutbound());
  }

  private static EmbeddedChannel createClient(int minVersion, int maxVersion) {
    return new EmbeddedChannel(
        new Handshake.Client(SECRET, new WireVersions(minVersion, maxVersion), false, () -> {}));
  }

  private static EmbeddedChannel createServer(int minVersion, int maxVersion) {
    return new EmbeddedChannel(
        new Handshake.Server(SECRET, new WireVersions(minVersion, maxVersion), null, () -> {}));
  }
}
