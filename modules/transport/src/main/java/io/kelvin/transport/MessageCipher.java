package io.kelvin.transport;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** AES-256-GCM under a key derived from the cluster secret. Thread-safe. */
public final class MessageCipher {
  private static final int NONCE_LENGTH = 24;
  private static final int TAG_BITS = 128;
  private static final int IV_LENGTH = 12;

  private final Secret secret;
  private final SecureRandom random = new SecureRandom();

  public MessageCipher(Secret secret) {
    this.secret = secret;
  }

  /** Returns a random nonce, followed by the ciphertext and its tag. */
  public byte[] encryptBytes(byte[] plaintext) {
    byte[] nonce = new byte[NONCE_LENGTH];
    random.nextBytes(nonce);
    byte[] ciphertext = applyCipher(Cipher.ENCRYPT_MODE, nonce, plaintext);
    return ByteBuffer.allocate(NONCE_LENGTH + ciphertext.length).put(nonce).put(ciphertext).array();
  }

  /** Reverses {@link #encryptBytes}, or fails with CORRUPT_DATA. */
  public byte[] decryptBytes(byte[] message) {
    if (message.length < NONCE_LENGTH + TAG_BITS / 8) {
      throw new KelvinException(
          ErrorCode.CORRUPT_DATA, "an encrypted message has only " + message.length + " bytes");
    }
    return applyCipher(
        Cipher.DECRYPT_MODE,
        Arrays.copyOf(message, NONCE_LENGTH),
        Arrays.copyOfRange(message, NONCE_LENGTH, message.length));
  }

  /** Each nonce gives its own key, so the IV is constant and the message count has no limit. */
  private byte[] applyCipher(int mode, byte[] nonce, byte[] input) {
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      cipher.init(
          mode,
          new SecretKeySpec(secret.sign("seal", nonce), "AES"),
          new GCMParameterSpec(TAG_BITS, new byte[IV_LENGTH]));
      return cipher.doFinal(input);
    } catch (GeneralSecurityException failure) {
      throw new KelvinException(
          ErrorCode.CORRUPT_DATA, "AES-GCM failed: " + failure.getMessage(), failure);
    }
  }
}
