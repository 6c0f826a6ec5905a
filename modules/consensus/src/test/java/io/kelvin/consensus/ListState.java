package io.kelvin.consensus;

import com.google.protobuf.Parser;
import com.google.protobuf.StringValue;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;

/** Appends each command to a list and returns its index; rejects the command "reject". */
final class ListState implements ReplicatedState<StringValue, Integer> {
  private volatile List<String> values = new ArrayList<>();
  private int restoreCount;

  List<String> getValues() {
    return List.copyOf(values);
  }

  int getRestoreCount() {
    return restoreCount;
  }

  @Override
  public Parser<StringValue> getCommandParser() {
    return StringValue.parser();
  }

  @Override
  public Integer apply(StringValue command) {
    if (command.getValue().equals("reject")) {
      throw new KelvinException(ErrorCode.CONFLICT, "rejected");
    }
    values.add(command.getValue());
    return values.size() - 1;
  }

  /** Makes this state differ from what its commands give. */
  void corruptValues() {
    values.add("corrupt");
  }

  @Override
  public long getDigest() {
    return values.hashCode();
  }

  @Override
  public Snapshot captureSnapshot() {
    List<String> captured = getValues();
    return output -> {
      DataOutputStream data = new DataOutputStream(output);
      data.writeInt(captured.size());
      for (String value : captured) {
        data.writeUTF(value);
      }
    };
  }

  @Override
  public void discardState() {
    values = new ArrayList<>();
  }

  @Override
  public Runnable readSnapshot(InputStream input) throws IOException {
    if (!values.isEmpty()) {
      throw new IOException("the heap would hold two states");
    }
    DataInputStream data = new DataInputStream(input);
    List<String> restored = new ArrayList<>();
    for (int remaining = data.readInt(); remaining > 0; remaining--) {
      restored.add(data.readUTF());
    }
    return () -> {
      values = restored;
      restoreCount++;
    };
  }
}
