package io.kelvin.ingest.hdf4;

import io.kelvin.ingest.hdf4.Hdf4File.ElementKey;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A named list of elements. */
record Vgroup(String name, String className, List<ElementKey> members) {
  static final int TAG = 1965;

  static Vgroup parse(ByteBuffer bytes) {
    int count = bytes.getChar();
    List<ElementKey> members = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      members.add(
          new ElementKey(bytes.getChar(2 + 2 * index), bytes.getChar(2 + 2 * (count + index))));
    }
    bytes.position(2 + 4 * count);
    return new Vgroup(Hdf4File.readName(bytes), Hdf4File.readName(bytes), members);
  }

  List<ElementKey> listMembers(int tag) {
    return members.stream().filter(key -> key.tag() == tag).toList();
  }
}
