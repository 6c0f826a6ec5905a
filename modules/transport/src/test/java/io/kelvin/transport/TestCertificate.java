package io.kelvin.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Base64;

/** Creates a self-signed certificate for 127.0.0.1 with the JDK's keytool. */
public final class TestCertificate {
  private static final String PASSWORD = "test-only";

  private TestCertificate() {}

  public static TlsFiles create(Path directory) throws Exception {
    Path storeFile = Files.createDirectories(directory).resolve("store.p12");
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    Process process =
        new ProcessBuilder(
                keytool,
                "-genkeypair",
                "-alias",
                "node",
                "-keyalg",
                "EC",
                "-dname",
                "CN=node",
                "-ext",
                "san=ip:127.0.0.1",
                "-storepass",
                PASSWORD,
                "-keystore",
                storeFile.toString())
            .start();
    assertEquals(0, process.waitFor());
    KeyStore store = KeyStore.getInstance(storeFile.toFile(), PASSWORD.toCharArray());
    Path certificate =
        writePem(directory, "CERTIFICATE", store.getCertificate("node").getEncoded());
    Path key =
        writePem(
            directory, "PRIVATE KEY", store.getKey("node", PASSWORD.toCharArray()).getEncoded());
    return new TlsFiles(certificate, key, certificate);
  }

  private static Path writePem(Path directory, String label, byte[] bytes) throws Exception {
    return Files.writeString(
        directory.resolve(label + ".pem"),
        "-----BEGIN %s-----\n%s\n-----END %s-----\n"
            .formatted(label, Base64.getMimeEncoder().encodeToString(bytes), label));
  }
}
