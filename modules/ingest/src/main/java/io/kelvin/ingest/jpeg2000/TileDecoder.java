package io.kelvin.ingest.jpeg2000;

import io.kelvin.ingest.source.Failures;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/** Decodes the packets of one tile of a codestream into the samples of its components. */
final class TileDecoder {
  private static final int START_OF_PACKET = 0xFF91;
  private static final int END_OF_PACKET_HEADER = 0xFF92;

  /**
   * By a progression order's code, its loops from the outermost: layer, resolution, component,
   * position.
   */
  private static final List<String> PROGRESSION_ORDERS =
      List.of("LRCP", "RLCP", "RPCL", "PCRL", "CPRL");

  /** {@code position} orders the precincts' first samples in the image, by row and then column. */
  private record Precinct(int component, int resolution, long position, List<PrecinctBand> bands) {}

  private record Packet(Precinct precinct, int layer) {}

  private final Region tile;
  private final CodingParameters parameters;
  private final ByteBuffer data;
  private final List<Packet> packets = new ArrayList<>();
  private final List<PrecinctBand.Block> blocks = new ArrayList<>();

  private TileDecoder(Region tile, CodingParameters parameters, byte[] data) {
    this.tile = tile;
    this.parameters = parameters;
    this.data = ByteBuffer.wrap(data);
  }

  /** Returns each component's samples, row-major and centred on 0. It uses all cores. */
  static int[][] decodeTile(
      Region tile, CodingParameters parameters, int componentCount, byte[] data) {
    TileDecoder decoder = new TileDecoder(tile, parameters, data);
    List<List<Resolution>> components = new ArrayList<>();
    for (int component = 0; component < componentCount; component++) {
      components.add(decoder.addComponent(component));
    }
    decoder.packets.sort(createOrder(parameters.getProgressionOrder()));
    decoder.packets.forEach(decoder::readPacket);
    if (decoder.data.hasRemaining()) {
      throw Failures.createCorrupt(decoder.data.remaining() + " bytes follow a tile's last packet");
    }
    decoder.blocks.parallelStream().forEach(PrecinctBand.Block::decodeCoefficients);
    int[][] samples = new int[componentCount][];
    for (int component = 0; component < componentCount; component++) {
      List<Resolution> resolutions = components.get(component);
      for (int index = 1; index < resolutions.size(); index++) {
        resolutions.get(index).synthesize(resolutions.get(index - 1));
      }
      samples[component] = resolutions.getLast().samples;
    }
    if (parameters.hasColorTransform()) {
      invertColorTransform(samples[0], samples[1], samples[2]);
    }
    return samples;
  }

  private List<Resolution> addComponent(int component) {
    CodingParameters.Component coding = parameters.parseComponent(component);
    List<Resolution> resolutions = new ArrayList<>();
    for (int index = 0; index <= coding.levelCount(); index++) {
      long step = 1L << (coding.levelCount() - index);
      Resolution resolution = new Resolution(tile.subsample(step, 0, 0), index == 0);
      resolutions.add(resolution);
      int widthBits = coding.precinctSizes()[index] & 0xF;
      int heightBits = coding.precinctSizes()[index] >> 4;
      Region cells = resolution.region.findCells(widthBits, heightBits);
      // Each packet has at least one byte.
      if (cells.getArea() * parameters.getLayerCount() > data.limit() - packets.size()
          || parameters.getLayerCount() == 0) {
        throw Failures.createCorrupt("a tile has fewer bytes than packets, or no layer");
      }
      for (int number = 0; number < cells.getArea(); number++) {
        long column = (cells.left() + (long) (number % cells.getWidth())) << widthBits;
        long row = (cells.top() + (long) (number / cells.getWidth())) << heightBits;
        long position =
            (Math.max(tile.top(), row * step) << 32) + Math.max(tile.left(), column * step);
        var precinct =
            new Precinct(
                component, index, position, createBands(resolution, index, coding, cells, number));
        precinct.bands.forEach(band -> blocks.addAll(band.blocks));
        for (int layer = 0; layer < parameters.getLayerCount(); layer++) {
          packets.add(new Packet(precinct, layer));
        }
      }
    }
    return resolutions;
  }

  private static List<PrecinctBand> createBands(
      Resolution resolution,
      int index,
      CodingParameters.Component coding,
      Region cells,
      int number) {
    int widthBits = (coding.precinctSizes()[index] & 0xF) - Math.min(index, 1);
    int heightBits = (coding.precinctSizes()[index] >> 4) - Math.min(index, 1);
    return (index == 0 ? List.of(0) : List.of(1, 2, 3))
        .stream()
            .map(
                orientation ->
                    new PrecinctBand(
                        resolution,
                        orientation,
                        resolution
                            .getBand(orientation)
                            .clipToCell(cells, number, widthBits, heightBits),
                        Math.min(widthBits, coding.blockWidthBits()),
                        Math.min(heightBits, coding.blockHeightBits()),
                        coding.planeCounts()[Math.max(0, 3 * (index - 1)) + orientation]))
            .toList();
  }

  private static Comparator<Packet> createOrder(int code) {
    Comparator<Packet> order = (_, _) -> 0;
    for (char loop : PROGRESSION_ORDERS.get(code).toCharArray()) {
      ToLongFunction<Packet> key =
          switch (loop) {
            case 'L' -> Packet::layer;
            case 'R' -> packet -> packet.precinct.resolution;
            case 'C' -> packet -> packet.precinct.component;
            default -> packet -> packet.precinct.position;
          };
      order = order.thenComparingLong(key);
    }
    return order;
  }

  private void readPacket(Packet packet) {
    skipMarker(START_OF_PACKET, 6);
    HeaderBits bits = new HeaderBits(data);
    if (bits.readBits(1) == 1) {
      packet.precinct.bands.forEach(band -> band.readHeader(bits, packet.layer));
    }
    bits.skipPadding();
    skipMarker(END_OF_PACKET_HEADER, 2);
    packet.precinct.bands.forEach(band -> band.readBody(data));
  }

  private void skipMarker(int marker, int length) {
    if (data.remaining() >= length && data.getChar(data.position()) == marker) {
      data.position(data.position() + length);
    }
  }

  /** Turns a luminance and the differences of blue and red from green into red, green and blue. */
  private static void invertColorTransform(int[] first, int[] second, int[] third) {
    for (int index = 0; index < first.length; index++) {
      int green = first[index] - ((second[index] + third[index]) >> 2);
      first[index] = third[index] + green;
      third[index] = second[index] + green;
      second[index] = green;
    }
  }
}
