package io.kelvin.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Detects that peers reject the certificate that this process loaded at its start. Thread-safe. */
public final class CertificateCheck {
  private static final Logger LOG = LoggerFactory.getLogger(CertificateCheck.class);
  private static final int HANDSHAKE_BUFFER_BYTES = 32 << 10;

  private final TlsFiles files;
  private final Instant notBefore;
  private final Instant notAfter;
  private final Supplier<Optional<String>> handshake;
  private @Nullable Boolean wasInValidityPeriod;
  private boolean hasFault;

  /**
   * Loads the files.
   *
   * @param host the name by which other nodes verify the certificate against the trust file; if
   *     null, only the validity period is checked
   */
  public CertificateCheck(TlsFiles files, @Nullable String host) {
    this.files = files;
    X509Certificate certificate = files.readCertificate();
    notBefore = certificate.getNotBefore().toInstant();
    notAfter = certificate.getNotAfter().toInstant();
    if (host == null) {
      handshake = Optional::empty;
    } else {
      SslContext client = files.createClientContext();
      SslContext server = files.createServerContext();
      handshake = () -> findHandshakeError(client, server, host);
    }
  }

  /** Returns whether the certificate is invalid at {@code epochMillis}, and logs a new reason. */
  public synchronized boolean hasFault(long epochMillis) {
    Instant now = Instant.ofEpochMilli(epochMillis);
    boolean isInValidityPeriod = !now.isBefore(notBefore) && !now.isAfter(notAfter);
    if (wasInValidityPeriod == null || wasInValidityPeriod != isInValidityPeriod) {
      wasInValidityPeriod = isInValidityPeriod;
      Optional<String> error =
          isInValidityPeriod
              ? handshake.get()
              : Optional.of("it is valid from %s to %s".formatted(notBefore, notAfter));
      error.ifPresent(
          reason ->
              LOG.error(
                  "peers reject the certificate {}: {}; replace it and restart this node",
                  files.certificateFile(),
                  reason));
      hasFault = error.isPresent();
    }
    return hasFault;
  }

  /** Runs a handshake in memory, which applies the same checks as a connection. */
  private static Optional<String> findHandshakeError(
      SslContext clientContext, SslContext serverContext, String host) {
    // The port -1 disables session resumption, which would skip the checks.
    SSLEngine client = clientContext.newEngine(ByteBufAllocator.DEFAULT, host, -1);
    SSLEngine server = serverContext.newEngine(ByteBufAllocator.DEFAULT);
    try {
      int byteCount;
      do {
        byteCount = transferRecords(client, server) + transferRecords(server, client);
      } while (byteCount > 0);
      return Optional.empty();
    } catch (SSLException failure) {
      return Optional.of(String.valueOf(failure.getMessage()));
    }
  }

  /** Passes the next records of {@code sender} to {@code receiver}, and returns their length. */
  private static int transferRecords(SSLEngine sender, SSLEngine receiver) throws SSLException {
    ByteBuffer records = ByteBuffer.allocate(HANDSHAKE_BUFFER_BYTES);
    ByteBuffer plaintext = ByteBuffer.allocate(HANDSHAKE_BUFFER_BYTES);
    sender.wrap(ByteBuffer.allocate(0), records);
    records.flip();
    while (records.hasRemaining() && receiver.unwrap(records, plaintext).bytesConsumed() > 0) {
      for (Runnable task = receiver.getDelegatedTask();
          task != null;
          task = receiver.getDelegatedTask()) {
        task.run();
      }
    }
    return records.limit();
  }
}
