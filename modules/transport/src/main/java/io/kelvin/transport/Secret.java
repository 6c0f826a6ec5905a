package io.kelvin.transport;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The cluster secret. It signs, and is never itself sent or printed. */
public final class Secret {
  public static final int SIGNATURE_LENGTH = 32;
  private static final int MIN_LENGTH = 16;
  private static final String ALGORITHM = "HmacSHA256";

  private final SecretKeySpec key;

  public Secret(String text) {
    if (text.length() < MIN_LENGTH) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "the cluster secret has %d characters; expected at least %d"
              .formatted(text.length(), MIN_LENGTH));
    }
    key = new SecretKeySpec(text.getBytes(StandardCharsets.UTF_8), ALGORITHM);
  }

  /** Returns the HMAC-SHA256 of {@code parts}; a signature is valid for one purpose only. */
  public byte[] sign(String purpose, byte[]... parts) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(key);
      mac.update(purpose.getBytes(StandardCharsets.UTF_8));
      mac.update((byte) 0);
      for (byte[] part : parts) {
        mac.update(part);
      }
      return mac.doFinal();
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException(ALGORITHM + " is unavailable", failure);
    }
  }
}
