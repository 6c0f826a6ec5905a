package io.kelvin.executor.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * Pieces of the state of ascending blocks, which are stored and fetched together. Each is encoded
 * as an int32 block, an int32 length and the piece.
 */
public final class StateSegment {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private record Piece(int block, ByteBuffer bytes) {}

  private final List<Piece> pieces = new ArrayList<>();
  private int length;

  /** Passes each piece of an encoded segment, and its block, to {@code visitor}. */
  public static void forEachPiece(ByteBuffer encoded, ObjIntConsumer<ByteBuffer> visitor) {
    ByteBuffer source = encoded.slice();
    while (source.hasRemaining()) {
      int block = source.getInt();
      int pieceLength = source.getInt();
      visitor.accept(source.slice(source.position(), pieceLength), block);
      source.position(source.position() + pieceLength);
    }
  }

  public void addPiece(int block, ByteBuffer bytes) {
    pieces.add(new Piece(block, bytes));
    length += HEADER_BYTES + bytes.remaining();
  }

  public int getLength() {
    return length;
  }

  int getFirstBlock() {
    return pieces.getFirst().block();
  }

  int getLastBlock() {
    return pieces.getLast().block();
  }

  /** Encodes the segment at the position of {@code destination}, which does not change. */
  void encode(ByteBuffer destination) {
    ByteBuffer target = destination.slice();
    for (Piece piece : pieces) {
      target.putInt(piece.block()).putInt(piece.bytes().remaining()).put(piece.bytes().duplicate());
    }
  }
}
