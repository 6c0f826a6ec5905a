package io.kelvin.ingest.geotiff;

import io.kelvin.core.KelvinException;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.InputFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The files beside the image at {@code imagePath} in which GDAL keeps what its tags do not hold.
 */
public record Sidecars(Path imagePath) {
  private static final String AUXILIARY_SUFFIX = ".aux.xml";
  private static final String MASK_SUFFIX = ".msk";
  private static final List<String> WORLD_SUFFIXES = List.of(".tfw", ".tifw", ".tiffw", ".wld");

  /**
   * Returns the names that the sidecars of {@code imageName} can have.
   *
   * @param isExhaustive false for only the usual names of a .tif's sidecars, as each costs a
   *     request
   */
  public static List<String> listNames(String imageName, boolean isExhaustive) {
    String stem = removeExtension(imageName);
    if (!isExhaustive) {
      return imageName.matches("(?is).*\\.tiff?")
          ? List.of(
              imageName + AUXILIARY_SUFFIX,
              imageName + MASK_SUFFIX,
              stem + WORLD_SUFFIXES.getFirst())
          : List.of();
    }
    return Stream.concat(
            expandNames(imageName, List.of(AUXILIARY_SUFFIX, MASK_SUFFIX)),
            expandNames(stem, WORLD_SUFFIXES))
        .toList();
  }

  /** Returns whether the image has no sidecar that ingest reads. */
  public boolean isEmpty() {
    return listByKind().stream().allMatch(Optional::isEmpty);
  }

  /** Returns whether each kind of sidecar is absent or has the same bytes for both images. */
  public boolean hasSameContent(Sidecars other) {
    List<Optional<Path>> own = listByKind();
    List<Optional<Path>> others = other.listByKind();
    try {
      for (int kind = 0; kind < own.size(); kind++) {
        Path first = own.get(kind).orElse(null);
        Path second = others.get(kind).orElse(null);
        if ((first == null || second == null)
            ? !Objects.equals(first, second)
            : Files.mismatch(first, second) >= 0) {
          return false;
        }
      }
      return true;
    } catch (IOException _) {
      return false; // Reading the image reports the failure.
    }
  }

  /** GDAL also writes an .aux.xml beside a NetCDF or HDF5 file, which ingest does not read. */
  private List<Optional<Path>> listByKind() {
    return isTiff()
        ? List.of(findAuxiliaryXml(), findMask(), findWorldFile())
        : Collections.nCopies(3, Optional.empty());
  }

  private boolean isTiff() {
    try {
      return Files.isRegularFile(imagePath) && readFile(imagePath, GeoTiffPlan::hasTiffSignature);
    } catch (UncheckedIOException | KelvinException _) {
      return false; // Reading the image reports the failure.
    }
  }

  Optional<Path> findAuxiliaryXml() {
    return findFile(getImageName(), List.of(AUXILIARY_SUFFIX));
  }

  Optional<Path> findMask() {
    return findFile(getImageName(), List.of(MASK_SUFFIX));
  }

  Optional<Path> findWorldFile() {
    return findFile(removeExtension(getImageName()), WORLD_SUFFIXES);
  }

  private static String removeExtension(String name) {
    int dotIndex = name.lastIndexOf('.');
    return dotIndex < 0 ? name : name.substring(0, dotIndex);
  }

  /** Applies {@code reader} to the file at {@code path}, and names that file in a failure. */
  static <T> T readFile(Path path, Function<InputFile, T> reader) {
    try (InputFile file = new InputFile(path)) {
      return reader.apply(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (KelvinException e) {
      throw Failures.addContext("sidecar " + path.getFileName(), e);
    }
  }

  /** Applies {@code parser} to the text at {@code path}, without a byte order mark. */
  static <T> T parseText(Path path, Function<String, T> parser) {
    return readFile(
        path,
        file -> {
          ByteBuffer bytes = file.readMetadata(0, file.getSize());
          boolean isUtf16 =
              bytes.remaining() >= 2 && (bytes.getChar(0) == 0xFEFF || bytes.getChar(0) == 0xFFFE);
          String text =
              isUtf16
                  ? StandardCharsets.UTF_16.decode(bytes).toString()
                  : Attributes.decodeText(bytes);
          return parser.apply(text.replace("\uFEFF", "").strip());
        });
  }

  private String getImageName() {
    return String.valueOf(imagePath.getFileName());
  }

  private static Stream<String> expandNames(String prefix, List<String> suffixes) {
    return suffixes.stream()
        .flatMap(suffix -> Stream.of(prefix + suffix, prefix + suffix.toUpperCase(Locale.ROOT)));
  }

  private Optional<Path> findFile(String prefix, List<String> suffixes) {
    return expandNames(prefix, suffixes)
        .map(imagePath::resolveSibling)
        .filter(Files::isRegularFile)
        .findFirst();
  }
}
