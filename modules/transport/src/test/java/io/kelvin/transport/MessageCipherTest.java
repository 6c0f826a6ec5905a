package io.kelvin.transport;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.kelvin.core.KelvinException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class MessageCipherTest {
  private static final byte[] PLAINTEXT = "ticket=0123456789".getBytes(StandardCharsets.UTF_8);

  private final MessageCipher cipher = new MessageCipher(new Secret("the secret of the cluster"));

  @Test
  void messagesHideTheirPlaintextAndNeverRepeat() {
    byte[] message = cipher.encryptBytes(PLAINTEXT);
    assertArrayEquals(PLAINTEXT, cipher.decryptBytes(message));
    assertFalse(new String(message, StandardCharsets.ISO_8859_1).contains("ticket"));
    assertFalse(Arrays.equals(message, cipher.encryptBytes(PLAINTEXT)));
  }

  @Test
  void anotherSecretAndEveryChangeAreRejected() {
    byte[] message = cipher.encryptBytes(PLAINTEXT);
    MessageCipher other = new MessageCipher(new Secret("the secret of another cluster"));
    assertThrows(KelvinException.class, () -> other.decryptBytes(message));
    for (int index = 0; index < message.length; index++) {
      byte[] truncated = Arrays.copyOf(message, index);
      byte[] changed = message.clone();
      changed[index] ^= 1;
      assertThrows(KelvinException.class, () -> cipher.decryptBytes(truncated));
      assertThrows(KelvinException.class, () -> cipher.decryptBytes(changed));
    }
  }
}
