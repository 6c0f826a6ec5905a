package io.kelvin.client;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.Map;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * Makes single HTTP requests, without retries.
 *
 * <p>{@link HttpURLConnection} is used because {@code java.net.http} costs several times as much at
 * process start-up; see journal/command-line-start-up.md.
 */
final class HttpSender {
  private static final int MAX_ERROR_BYTES = 1 << 20;

  private final @Nullable SSLSocketFactory socketFactory;

  HttpSender(@Nullable Path caFile) {
    socketFactory = caFile == null ? null : createSocketFactory(caFile);
  }

  /** Returns an unsent request whose connect and each read fail after {@code timeoutMillis}. */
  HttpURLConnection createRequest(String method, String url, int timeoutMillis) throws IOException {
    var request = (HttpURLConnection) URI.create(url).toURL().openConnection(Proxy.NO_PROXY);
    if (socketFactory != null && request instanceof HttpsURLConnection secureRequest) {
      secureRequest.setSSLSocketFactory(socketFactory);
    }
    request.setRequestMethod(method);
    request.setConnectTimeout(timeoutMillis);
    request.setReadTimeout(timeoutMillis);
    request.setInstanceFollowRedirects(false);
    request.setUseCaches(false);
    return request;
  }

  /** Sends the request and returns the body of a 2xx reply; any other is thrown as its error. */
  static InputStream send(HttpURLConnection request, byte @Nullable [] body) throws IOException {
    if (body != null) {
      writeBody(request, body);
    }
    int status = request.getResponseCode();
    if (status / 100 == 2) {
      return request.getInputStream();
    }
    try (InputStream input = request.getErrorStream()) {
      throw parseError(
          request, status, input == null ? new byte[0] : input.readNBytes(MAX_ERROR_BYTES));
    }
  }

  static void writeBody(HttpURLConnection request, byte[] body) throws IOException {
    request.setDoOutput(true);
    try (OutputStream output = request.getOutputStream()) {
      output.write(body);
    }
  }

  static byte[] readBytes(HttpURLConnection request, InputStream body) throws IOException {
    byte[] bytes = body.readAllBytes();
    checkLength(request, bytes.length);
    return bytes;
  }

  static Map<String, Object> readJson(HttpURLConnection request, InputStream body)
      throws IOException {
    byte[] bytes = readBytes(request, body);
    return bytes.length == 0 ? Map.of() : Json.parseObject(bytes);
  }

  /** The JDK reports a connection that closes early as the normal end of the body. */
  static void checkLength(HttpURLConnection request, long byteCount) throws IOException {
    if (byteCount < request.getContentLengthLong()) {
      throw new IOException(
          "the reply ended after "
              + byteCount
              + " of "
              + request.getContentLengthLong()
              + " bytes");
    }
  }

  /** Converts the {@code error} object of a reply. */
  static KelvinException toException(Map<String, Object> error) {
    return new KelvinException(
        ErrorCode.fromWireName(Json.getString(error, "code")), Json.getString(error, "message"));
  }

  /** Returns the host and port of a URL, which unlike its query string hold no credential. */
  static String getAuthority(String url) {
    return URI.create(url).getRawAuthority();
  }

  private static KelvinException parseError(HttpURLConnection request, int status, byte[] body) {
    try {
      return toException(Json.getObject(Json.parseObject(body), "error"));
    } catch (KelvinException malformedReply) {
      ErrorCode code =
          switch (status) {
            case 401 -> ErrorCode.UNAUTHENTICATED;
            case 413 -> ErrorCode.TOO_LARGE;
            case 502, 503, 504 -> ErrorCode.UNAVAILABLE;
            default -> ErrorCode.INTERNAL;
          };
      return new KelvinException(
          code, request.getURL().getAuthority() + " replied with HTTP status " + status);
    }
  }

  private static SSLSocketFactory createSocketFactory(Path caFile) {
    try (InputStream input = Files.newInputStream(caFile)) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        store.setCertificateEntry("ca-" + store.size(), certificate);
      }
      if (store.size() == 0) {
        throw new IOException("it holds no certificate");
      }
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context.getSocketFactory();
    } catch (IOException | GeneralSecurityException failure) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT, "cannot read CA file " + caFile + ": " + failure, failure);
    }
  }
}
