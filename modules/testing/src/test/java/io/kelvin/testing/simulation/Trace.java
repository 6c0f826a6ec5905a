package io.kelvin.testing.simulation;

import com.google.protobuf.MessageLite;
import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.TextFormat;
import io.kelvin.core.KelvinException;
import io.kelvin.fakes.FakeLoop;
import io.kelvin.fakes.FakeNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** The events of one seed. It keeps their text only if asked to, since that is slow. */
final class Trace implements FakeNetwork.Observer {
  private static final int MAX_MESSAGE_LENGTH = 600;
  private static final Pattern SPILL_FILE_SUFFIX = Pattern.compile("-\\d+\\.spill");

  private final FakeLoop clock;
  private final boolean isRecording;
  private final List<String> lines = new ArrayList<>();

  Trace(FakeLoop clock, boolean isRecording) {
    this.clock = clock;
    this.isRecording = isRecording;
  }

  List<String> getLines() {
    return lines;
  }

  void add(Supplier<String> event) {
    if (isRecording) {
      lines.add(clock.getMillis() + " " + removeFileNames(event.get()));
    }
  }

  @Override
  public void onRequest(FakeNetwork.Call call) {
    add(() -> describe(call, "->") + describe(call.request()));
  }

  @Override
  public void onResponse(FakeNetwork.Call call, MessageLite response) {
    add(() -> describe(call, "<-") + describe(response));
  }

  @Override
  public void onFailure(FakeNetwork.Call call, KelvinException failure) {
    add(() -> describe(call, "<-") + failure.getCode() + " " + failure.getMessage());
  }

  /** The JDK names temporary files at random. */
  private static String removeFileNames(String text) {
    return SPILL_FILE_SUFFIX.matcher(text).replaceAll(".spill");
  }

  private static String describe(FakeNetwork.Call call, String arrow) {
    return call.from() + " " + arrow + " " + call.to() + " " + call.method().name() + " ";
  }

  private static String describe(MessageLite message) {
    String text =
        removeFileNames(
            TextFormat.printer()
                .emittingSingleLine(true)
                .printToString((MessageOrBuilder) message));
    return text.length() <= MAX_MESSAGE_LENGTH
        ? text
        : text.substring(0, MAX_MESSAGE_LENGTH) + "... " + text.hashCode();
  }
}
