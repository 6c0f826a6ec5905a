package io.kelvin.transport;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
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

  private static SslContext load(Callable<SslContext> loader) {
    try {
      return loader.call();
    } catch (Exception failure) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT, "cannot load the TLS files: " + failure.getMessage(), failure);
    }
  }
}
