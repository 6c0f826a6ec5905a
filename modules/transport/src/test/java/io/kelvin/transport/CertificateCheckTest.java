package io.kelvin.transport;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class CertificateCheckTest {
  private static final String HOST = "127.0.0.1";

  @TempDir Path directory;

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = HOST)
  void reportsAFaultOutsideTheValidityPeriod(@Nullable String host) throws Exception {
    TlsFiles files = TestCertificate.create(directory);
    long startMillis = files.readCertificate().getNotBefore().toInstant().toEpochMilli();
    long endMillis = files.readCertificate().getNotAfter().toInstant().toEpochMilli();
    CertificateCheck check = new CertificateCheck(files, host);
    assertTrue(check.hasFault(startMillis - 1));
    assertFalse(check.hasFault(startMillis));
    assertFalse(check.hasFault(endMillis));
    assertTrue(check.hasFault(endMillis + 1));
  }

  @Test
  void reportsAnotherHostOrAuthorityOnlyWithTlsBetweenNodes() throws Exception {
    TlsFiles files = TestCertificate.create(directory);
    Path otherTrustFile = TestCertificate.create(directory.resolve("other")).trustFile();
    TlsFiles untrusted = new TlsFiles(files.certificateFile(), files.keyFile(), otherTrustFile);
    long nowMillis = System.currentTimeMillis();
    assertTrue(new CertificateCheck(files, "127.0.0.2").hasFault(nowMillis));
    assertTrue(new CertificateCheck(untrusted, HOST).hasFault(nowMillis));
    assertFalse(new CertificateCheck(untrusted, null).hasFault(nowMillis));
  }

  @Test
  void acceptsOneFileWithKeyAndCertificate() throws Exception {
    TlsFiles files = TestCertificate.create(directory);
    Path combined =
        Files.writeString(
            directory.resolve("combined.pem"),
            Files.readString(files.keyFile()) + Files.readString(files.certificateFile()));
    assertFalse(
        new CertificateCheck(new TlsFiles(combined, combined, combined), HOST)
            .hasFault(System.currentTimeMillis()));
  }
}
