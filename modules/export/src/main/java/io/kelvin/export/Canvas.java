package io.kelvin.export;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * An RGB image with rectangles and text, all clipped to its edges.
 *
 * <p>Text uses font.txt, so no system font is needed. That file draws the characters from space to
 * tilde and then the degree sign, 16 to a strip; any other character becomes a question mark.
 */
final class Canvas {
  private static final int GLYPH_WIDTH = 6;
  private static final int GLYPH_HEIGHT = 9;
  private static final int GLYPHS_PER_STRIP = 16;
  private static final int TEXT_SCALE = 2;
  private static final int DEGREE_GLYPH = '~' - ' ' + 1;
  private static final List<String> FONT = readFont();

  static final int CHARACTER_WIDTH = GLYPH_WIDTH * TEXT_SCALE;
  static final int TEXT_HEIGHT = GLYPH_HEIGHT * TEXT_SCALE;

  private final int width;
  private final int height;
  private final int[] pixels;

  Canvas(int width, int height, int background) {
    this.width = width;
    this.height = height;
    pixels = new int[width * height];
    Arrays.fill(pixels, background);
  }

  int getWidth() {
    return width;
  }

  int getHeight() {
    return height;
  }

  int getPixel(int x, int y) {
    return pixels[y * width + x];
  }

  void fillRectangle(int left, int top, int rectangleWidth, int rectangleHeight, int color) {
    for (int y = Math.max(top, 0); y < Math.min(top + rectangleHeight, height); y++) {
      for (int x = Math.max(left, 0); x < Math.min(left + rectangleWidth, width); x++) {
        pixels[y * width + x] = color;
      }
    }
  }

  /** Draws text with {@code alignment} of its width left of x: 0, 0.5 for centred, or 1. */
  void drawText(String text, int x, int top, double alignment, int color) {
    int left = x - (int) (alignment * (text.length() * CHARACTER_WIDTH - TEXT_SCALE));
    for (int i = 0; i < text.length(); i++) {
      drawGlyph(text.charAt(i), left + i * CHARACTER_WIDTH, top, color);
    }
  }

  private void drawGlyph(char character, int left, int top, int color) {
    boolean isAscii = character >= ' ' && character <= '~';
    int glyph = character == '°' ? DEGREE_GLYPH : (isAscii ? character : '?') - ' ';
    for (int y = 0; y < GLYPH_HEIGHT; y++) {
      String line = FONT.get(glyph / GLYPHS_PER_STRIP * (GLYPH_HEIGHT + 1) + y);
      for (int x = 0; x < GLYPH_WIDTH - 1; x++) {
        if (line.charAt(glyph % GLYPHS_PER_STRIP * GLYPH_WIDTH + x) == '#') {
          fillRectangle(left + x * TEXT_SCALE, top + y * TEXT_SCALE, TEXT_SCALE, TEXT_SCALE, color);
        }
      }
    }
  }

  private static List<String> readFont() {
    try (InputStream input = Objects.requireNonNull(Canvas.class.getResourceAsStream("font.txt"))) {
      return new String(input.readAllBytes(), StandardCharsets.US_ASCII).lines().toList();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
