package io.kelvin.transport;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.concurrent.Callable;

/**
 * PEM files for TLS.
 *
 * @param certificateFile this host's certificate chain, which names its advertised host
 * @param keyFile its unencrypted PKCS#8 key
 * @param trustFile the certificates that sign other nodes' certificates
 */
public record TlsFiles(Path certificateFile, Path keyFile, Path trustFile) {
  public SslContext createServerContext() {
    return load(
        () -> SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile()).build());
  }

  public SslContext createClientContext() {
    return load(() -> SslContextBuilder.forClient().trustManager(trustFile.toFile()).build());
  }

  /** Returns the first certificate of the chain, which a key in the same file may precede. */
  X509Certificate readCertificate() {
    return load(
        () -> {
          byte[] bytes = Files.readAllBytes(certificateFile);
          String text = new String(bytes, StandardCharsets.ISO_8859_1);
          int offset = Math.max(0, text.indexOf("-----BEGIN CERTIFICATE"));
          return (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(
                      new ByteArrayInputStream(bytes, offset, bytes.length - offset));
        });
  }

  private static <T> T load(Callable<T> loader) {
    try {
      return loader.call();
    } catch (Exception failure) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT, "cannot load the TLS files: " + failure.getMessage(), failure);
    }
  }
}
