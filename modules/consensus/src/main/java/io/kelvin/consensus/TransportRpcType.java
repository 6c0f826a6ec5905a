package io.kelvin.consensus;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** Plugs {@link TransportRpc} into Ratis, which instantiates this class by name. */
public final class TransportRpcType implements RpcType {
  private static final String PARAMETER_KEY = "kelvin.rpc";

  /** Returns the parameters that make a server with this type use {@code rpc}. */
  static Parameters createParameters(TransportRpc rpc) {
    Parameters parameters = new Parameters();
    parameters.put(PARAMETER_KEY, rpc, TransportRpc.class);
    return parameters;
  }

  @Override
  public String name() {
    return getClass().getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return parameters.getNonNull(PARAMETER_KEY, TransportRpc.class);
  }
}
