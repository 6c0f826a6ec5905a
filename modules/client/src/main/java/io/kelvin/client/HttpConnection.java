package io.kelvin.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.net.Socket;
import java.util.Arrays;

/**
 * A connected socket with buffered reads of lines and bytes. Only {@link #close} and {@link
 * #getLastWriteNanos} are thread-safe.
 */
final class HttpConnection implements Closeable {
  /** Also the limit on the length of a line. */
  private static final int BUFFER_BYTES = 16 << 10;

  private static final int MAX_WRITE_BYTES = 64 << 10;

  private final Socket plainSocket;
  private final InputStream input;
  private final OutputStream output;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int position;
  private int limit;
  private volatile long lastWriteNanos = System.nanoTime();

  /** {@code socket} is {@code plainSocket} itself, or the TLS layer over it. */
  HttpConnection(Socket plainSocket, Socket socket) throws IOException {
    this.plainSocket = plainSocket;
    input = socket.getInputStream();
    output = socket.getOutputStream();
  }

  /** Writes a request, and waits for the first bytes of its reply. */
  void sendRequest(byte[] head, byte[] body, int readTimeoutMillis) throws IOException {
    plainSocket.setSoTimeout(readTimeoutMillis);
    if (body.length <= BUFFER_BYTES) {
      byte[] request = Arrays.copyOf(head, head.length + body.length);
      System.arraycopy(body, 0, request, head.length, body.length);
      output.write(request);
    } else {
      output.write(head);
      for (int offset = 0; offset < body.length; offset += MAX_WRITE_BYTES) {
        output.write(body, offset, Math.min(MAX_WRITE_BYTES, body.length - offset));
        lastWriteNanos = System.nanoTime();
      }
    }
    fillBuffer();
  }

  /** Returns when the socket last accepted a part of a large body, or else when it connected. */
  long getLastWriteNanos() {
    return lastWriteNanos;
  }

  /** Returns the next line, without its CRLF. */
  String readLine() throws IOException {
    for (int length = 0; ; length++) {
      if (position + length == limit) {
        fillBuffer();
      }
      if (length > 0 && buffer[position + length] == '\n') {
        String line = new String(buffer, position, length - 1, ISO_8859_1);
        position += length + 1;
        return line;
      }
    }
  }

  /** Reads as {@link InputStream#read(byte[], int, int)} does. */
  int readBytes(byte[] target, int offset, int length) throws IOException {
    if (position == limit) {
      return input.read(target, offset, length);
    }
    int count = Math.min(length, limit - position);
    System.arraycopy(buffer, position, target, offset, count);
    position += count;
    return count;
  }

  boolean hasBufferedBytes() {
    return position < limit;
  }

  /** Omits the closing message of TLS, whose write could block. */
  @Override
  public void close() throws IOException {
    plainSocket.close();
  }

  private void fillBuffer() throws IOException {
    System.arraycopy(buffer, position, buffer, 0, limit - position);
    limit -= position;
    position = 0;
    if (limit == BUFFER_BYTES) {
      throw new ProtocolException("a line of the reply exceeds " + BUFFER_BYTES + " bytes");
    }
    int count = input.read(buffer, limit, BUFFER_BYTES - limit);
    if (count < 0) {
      throw new EOFException("the connection was closed before the end of the reply");
    }
    limit += count;
  }
}
