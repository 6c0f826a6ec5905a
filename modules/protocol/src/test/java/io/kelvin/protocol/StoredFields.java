package io.kelvin.protocol;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.StoredCatalog;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** Lists the fields and enum values that the catalog's log and snapshots can contain. */
public final class StoredFields {
  private final Set<Descriptor> visitedMessages = new HashSet<>();
  private final SortedSet<String> lines = new TreeSet<>();

  private StoredFields() {}

  /** Prints the lines to add to released-fields.txt for a release. */
  public static void main(String[] arguments) {
    listFields().forEach(System.out::println);
  }

  static SortedSet<String> listFields() {
    StoredFields fields = new StoredFields();
    fields.addMessage(Command.getDescriptor());
    StoredCatalog.getDescriptor().getFile().getMessageTypes().forEach(fields::addMessage);
    return fields.lines;
  }

  private void addMessage(Descriptor message) {
    if (!visitedMessages.add(message)) {
      return;
    }
    for (var range : message.toProto().getReservedRangeList()) {
      lines.add(
          "%s %d-%d reserved".formatted(message.getName(), range.getStart(), range.getEnd() - 1));
    }
    for (FieldDescriptor field : message.getFields()) {
      String type = field.getType().name();
      if (field.getType() == FieldDescriptor.Type.MESSAGE) {
        type = field.getMessageType().getName();
        addMessage(field.getMessageType());
      } else if (field.getType() == FieldDescriptor.Type.ENUM) {
        type = field.getEnumType().getName();
        for (var value : field.getEnumType().getValues()) {
          lines.add(type + " " + value.getNumber() + " " + value.getName());
        }
      }
      String label = field.isRepeated() ? "repeated" : field.hasPresence() ? "optional" : "plain";
      lines.add(
          "%s %d %s %s %s"
              .formatted(message.getName(), field.getNumber(), field.getName(), label, type));
    }
  }
}
