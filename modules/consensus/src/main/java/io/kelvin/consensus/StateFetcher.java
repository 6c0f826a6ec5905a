package io.kelvin.consensus;

import io.kelvin.consensus.proto.ReadStateRequest;
import io.kelvin.consensus.proto.ReadStateResponse;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.Transport;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Reads the state of another member from its {@link StateSender}. Its calls block. */
final class StateFetcher {
  private static final long CALL_TIMEOUT_MILLIS = 10_000;

  /** {@code replaceState} runs on the event loop, and gives the state after entry {@code index}. */
  record FetchedState(String memberId, long index, Runnable replaceState) {}

  private final String selfId;
  private final ReplicatedState<?, ?> state;
  private final Transport transport;
  private final Supplier<List<RaftMember>> members;

  StateFetcher(
      String selfId,
      ReplicatedState<?, ?> state,
      Transport transport,
      Supplier<List<RaftMember>> members) {
    this.selfId = selfId;
    this.state = state;
    this.transport = transport;
    this.members = members;
  }

  /**
   * Returns the state of a member that has applied the entry {@code minIndex}, and so has compared
   * the digest in it. Fails with the reason of each member if there is none.
   */
  FetchedState fetchState(long minIndex) throws IOException {
    Map<String, String> failuresByMemberId = new TreeMap<>();
    for (RaftMember member : members.get()) {
      if (!member.id().equals(selfId)) {
        try {
          PartStream input = new PartStream(member, minIndex);
          Runnable replaceState = state.readSnapshot(input);
          return new FetchedState(member.id(), input.index, replaceState);
        } catch (IOException | KelvinException e) {
          failuresByMemberId.put(member.id(), String.valueOf(e.getMessage()));
        }
      }
    }
    throw new IOException("no other coordinator has sent its state: " + failuresByMemberId);
  }

  private final class PartStream extends InputStream {
    private final RaftMember member;
    private final ReadStateRequest.Builder request;
    private InputStream part = InputStream.nullInputStream();
    private long index;

    PartStream(RaftMember member, long minIndex) {
      this.member = member;
      request = ReadStateRequest.newBuilder().setMemberId(selfId).setMinIndex(minIndex);
    }

    @Override
    public int read() throws IOException {
      return getPart().read();
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      return length == 0 ? 0 : getPart().read(buffer, offset, length);
    }

    private InputStream getPart() throws IOException {
      if (part.available() == 0) {
        ReadStateResponse response;
        try {
          response =
              transport
                  .call(
                      member.address(),
                      RaftMethods.READ_STATE,
                      request.build(),
                      CALL_TIMEOUT_MILLIS)
                  .join();
        } catch (CompletionException e) {
          throw new IOException(KelvinException.from(e).getMessage(), e);
        }
        if (request.getOffset() > 0 && response.getIndex() != index) {
          throw new IOException("the transfer has continued with the state at another index");
        }
        index = response.getIndex();
        request.setOffset(request.getOffset() + response.getData().size());
        part = response.getData().newInput();
      }
      return part;
    }
  }
}
