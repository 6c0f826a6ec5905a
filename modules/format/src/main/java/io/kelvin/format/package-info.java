/**
 * The tile format: chunked, columnar, checksummed and lossless.
 *
 * <p>{@link io.kelvin.format.TileEncoder} writes a tile. A reader parses its {@link
 * io.kelvin.format.TileIndex}, fetches the column chunks that it needs and decodes them with a
 * {@link io.kelvin.format.ColumnDecoder}.
 *
 * <p>A column chunk is built in stages, each with an encoder and a decoder: a validity bitmap, one
 * or two <em>planes</em> of 32-bit <em>keys</em> (the packed values' bits), prediction of each key
 * from those above it, and bit packing of the <em>residuals</em>. Each writer documents its bytes;
 * all numbers are little-endian.
 */
package io.kelvin.format;
