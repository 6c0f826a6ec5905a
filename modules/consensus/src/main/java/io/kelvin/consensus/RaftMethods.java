package io.kelvin.consensus;

import com.google.protobuf.BytesValue;
import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import com.google.protobuf.StringValue;
import io.kelvin.consensus.proto.MemberStatus;
import io.kelvin.consensus.proto.ReadStateRequest;
import io.kelvin.consensus.proto.ReadStateResponse;
import io.kelvin.transport.Method;

/** Methods between members. A BytesValue holds the Ratis message of the same name. */
final class RaftMethods {
  static final Method<BytesValue, BytesValue> REQUEST_VOTE = createMethod(900, "request_vote");
  static final Method<BytesValue, BytesValue> APPEND_ENTRIES = createMethod(901, "append_entries");
  static final Method<BytesValue, BytesValue> INSTALL_SNAPSHOT =
      createMethod(902, "install_snapshot").asBulk();
  static final Method<Empty, MemberStatus> GET_STATUS =
      new Method<>(903, "get_raft_status", Empty.parser(), MemberStatus.parser());

  /** Returns the receiver's id if it has never been in a term above the request's; else fails. */
  static final Method<Int64Value, StringValue> CONFIRM_TERM =
      new Method<>(904, "confirm_term", Int64Value.parser(), StringValue.parser());

  static final Method<Empty, Empty> PROBE =
      new Method<>(905, "probe_member", Empty.parser(), Empty.parser());

  static final Method<ReadStateRequest, ReadStateResponse> READ_STATE =
      new Method<>(906, "read_state", ReadStateRequest.parser(), ReadStateResponse.parser())
          .asBulk();

  private RaftMethods() {}

  private static Method<BytesValue, BytesValue> createMethod(int id, String name) {
    return new Method<>(id, name, BytesValue.parser(), BytesValue.parser());
  }
}
