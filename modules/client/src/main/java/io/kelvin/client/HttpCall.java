package io.kelvin.client;

import java.io.IOException;
import java.net.MalformedURLException;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at an HTTP/1.1 request, which must be safe to repeat.
 *
 * <p>The JDK's two HTTP clients cost a short-lived process more CPU time than its download does;
 * see journal/command-line-start-up.md.
 */
final class HttpCall {
  private static final String SCHEME_END = "://";

  private final ConnectionPool pool;
  private final String method;
  private final String url;
  private final int connectTimeoutMillis;
  private final StringBuilder headers = new StringBuilder();
  private int readTimeoutMillis;
  private volatile @Nullable HttpConnection connection;
  private volatile boolean isAborted;

  /** The connect and each read fail after {@code timeoutMillis}. */
  HttpCall(ConnectionPool pool, String method, String url, int timeoutMillis) {
    this.pool = pool;
    this.method = method;
    this.url = url;
    connectTimeoutMillis = timeoutMillis;
    readTimeoutMillis = timeoutMillis;
  }

  /** Returns the URL up to its path. */
  static String getOrigin(String url) {
    int pathIndex = url.indexOf('/', url.indexOf(SCHEME_END) + SCHEME_END.length());
    return pathIndex < 0 ? url : url.substring(0, pathIndex);
  }

  /** Returns the host and port of a URL, which unlike its query string hold no credential. */
  static String getAuthority(String url) {
    String origin = getOrigin(url);
    return origin.substring(Math.max(origin.lastIndexOf('/'), origin.lastIndexOf('@')) + 1);
  }

  HttpCall addHeader(String name, String value) {
    headers.append(name).append(": ").append(value).append("\r\n");
    return this;
  }

  void setReadTimeout(int timeoutMillis) {
    readTimeoutMillis = timeoutMillis;
  }

  /** Sends the request and returns a 2xx reply; any other is thrown as its error. */
  HttpReply send(byte @Nullable [] body) throws IOException {
    return send(new byte[0], body == null ? new byte[0] : body);
  }

  /** Sends a body of two parts, without copying {@code content}. */
  HttpReply send(byte[] prefix, byte[] content) throws IOException {
    String origin = getOrigin(url);
    byte[] head = createHead(origin, prefix.length + content.length);
    byte[] start = ByteBuffer.allocate(head.length + prefix.length).put(head).put(prefix).array();
    HttpConnection answered = sendRequest(origin, start, content);
    HttpReply reply;
    try {
      reply = new HttpReply(pool, origin, answered);
    } catch (IOException failure) {
      answered.close();
      throw failure;
    }
    if (reply.isSuccess()) {
      return reply;
    }
    try (reply) {
      throw reply.readError();
    }
  }

  /** Makes a {@link #send} on another thread fail. */
  void abort() throws IOException {
    isAborted = true;
    HttpConnection current = connection;
    if (current != null) {
      current.close();
    }
  }

  boolean isAborted() {
    return isAborted;
  }

  /**
   * Returns the time since the body last advanced, or {@code Long.MAX_VALUE} before the connect.
   */
  long getWriteIdleMillis() {
    HttpConnection current = connection;
    return current == null
        ? Long.MAX_VALUE
        : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - current.getLastWriteNanos());
  }

  private byte[] createHead(String origin, int contentLength) throws MalformedURLException {
    if (url.indexOf(' ') >= 0 || url.indexOf('\r') >= 0 || url.indexOf('\n') >= 0) {
      throw new MalformedURLException("the URL contains white space");
    }
    String target = url.length() == origin.length() ? "/" : url.substring(origin.length());
    StringBuilder head = new StringBuilder(method).append(' ').append(target);
    head.append(" HTTP/1.1\r\nHost: ").append(getAuthority(origin)).append("\r\n").append(headers);
    if (!method.equals("GET")) {
      head.append("Content-Length: ").append(contentLength).append("\r\n");
    }
    return head.append("\r\n").toString().getBytes(StandardCharsets.UTF_8);
  }

  private HttpConnection sendRequest(String origin, byte[] head, byte[] body) throws IOException {
    HttpConnection idle = pool.takeIdleConnection(origin);
    if (idle != null) {
      try {
        return sendRequest(idle, head, body);
      } catch (IOException failure) {
        // Any other failure can mean that the server closed the connection while it was idle.
        if (isAborted || failure instanceof SocketTimeoutException) {
          throw failure;
        }
      }
    }
    return sendRequest(pool.openConnection(origin, connectTimeoutMillis), head, body);
  }

  private HttpConnection sendRequest(HttpConnection target, byte[] head, byte[] body)
      throws IOException {
    connection = target;
    try {
      if (isAborted) {
        throw new SocketException("the request was aborted");
      }
      target.sendRequest(head, body, readTimeoutMillis);
      return target;
    } catch (IOException failure) {
      target.close();
      throw failure;
    }
  }
}
