package io.kelvin.transport;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;

/** A network address, written {@code host:port} or {@code [IPv6]:port}. */
public record HostPort(String host, int port) {
  public static HostPort parse(String address) {
    int colonIndex = address.lastIndexOf(':');
    int port = 0;
    try {
      port = Integer.parseInt(address.substring(colonIndex + 1));
    } catch (NumberFormatException _) {
      // The range check below reports it.
    }
    if (colonIndex < 1 || port < 1 || port > 65_535) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT, "invalid address '" + address + "'; expected host:port");
    }
    String host = address.substring(0, colonIndex);
    boolean hasBrackets = host.startsWith("[") && host.endsWith("]");
    return new HostPort(hasBrackets ? host.substring(1, host.length() - 1) : host, port);
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
