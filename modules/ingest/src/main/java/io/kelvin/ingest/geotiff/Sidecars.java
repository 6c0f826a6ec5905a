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
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The files beside the image at {@code imagePath} in which GDAL keeps what its tags do not hold.
 */
public record Sidecars(Path imagePath) {
  /** The suffixes with which a sidecar is found: none, and those of the compressors. */
  public static final List<String> COMPRESSION_SUFFIXES = List.of("", ".gz", ".bz2");

  private static final Pattern COMPRESSION_SUFFIX = Pattern.compile("(?i)\\.(gz|bz2)$");

  /** An image has at most one sidecar of each kind. */
  public enum Kind {
    AUXILIARY_XML(".aux.xml"),
    MASK(".msk"),
    WORLD_FILE(".tfw .tifw .tiffw .wld");

    private final String suffixes;

    Kind(String suffixes) {
      this.suffixes = suffixes;
    }

    /** Returns the name that GDAL gives this sidecar of {@code imageName}, uncompressed. */
    public String getUsualName(String imageName) {
      return listNames(imageName).getFirst();
    }

    /** Returns all names of this sidecar of {@code imageName}, in order of precedence. */
    public List<String> listNames(String imageName) {
      String name = removeCompression(imageName);
      String prefix = this == WORLD_FILE ? removeExtension(name) : name;
      List<String> names = new ArrayList<>();
      for (String compression : COMPRESSION_SUFFIXES) {
        for (String suffix : suffixes.split(" ", -1)) {
          names.add(prefix + suffix + compression);
          names.add(prefix + suffix.toUpperCase(Locale.ROOT) + compression);
        }
      }
      return names;
    }
  }

  /** Returns the text with which the names of {@code imageName} and of all its sidecars start. */
  public static String getCommonPrefix(String imageName) {
    String name = removeCompression(imageName);
    return name.contains(".") ? removeExtension(name) + "." : name;
  }

  public static boolean isSidecarName(String name) {
    String lowerCaseName = removeCompression(name).toLowerCase(Locale.ROOT);
    return Stream.of(Kind.values())
        .flatMap(kind -> Stream.of(kind.suffixes.split(" ", -1)))
        .anyMatch(lowerCaseName::endsWith);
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
    boolean mayBeTiff = isCompressed(imagePath) || isTiff(imagePath);
    return Stream.of(Kind.values())
        .map(kind -> mayBeTiff ? findFile(kind) : Optional.<Path>empty())
        .toList();
  }

  /** Recognizes the format by content, as the reader does. */
  public static boolean isTiff(Path path) {
    try {
      return Files.isRegularFile(path) && readFile(path, GeoTiffPlan::hasTiffSignature);
    } catch (UncheckedIOException | KelvinException _) {
      return false; // Reading the image reports the failure.
    }
  }

  Optional<Path> findAuxiliaryXml() {
    return findFile(Kind.AUXILIARY_XML).map(Sidecars::checkReadable);
  }

  Optional<Path> findMask() {
    return findFile(Kind.MASK).map(Sidecars::checkReadable);
  }

  Optional<Path> findWorldFile() {
    return findFile(Kind.WORLD_FILE).map(Sidecars::checkReadable);
  }

  private static Path checkReadable(Path path) {
    String problem = null;
    if (!Files.isRegularFile(path)) {
      problem = "is no regular file, or a link to none; repair or remove it";
    } else if (path.toFile().length() == 0) {
      problem = "is empty, as after an interrupted copy; repair or remove it";
    } else if (isCompressed(path)) {
      problem = "is compressed, but its image is not; decompress it";
    }
    if (problem != null) {
      throw Failures.createInvalid("sidecar " + path.getFileName() + " " + problem);
    }
    return path;
  }

  private static boolean isCompressed(Path path) {
    return COMPRESSION_SUFFIX.matcher(path.toString()).find();
  }

  private static String removeCompression(String name) {
    return COMPRESSION_SUFFIX.matcher(name).replaceFirst("");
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

  /** Looks beside the image and then, if that is a symbolic link, beside its target. */
  public Optional<Path> findFile(Kind kind) {
    return findFile(imagePath, kind)
        .or(() -> findLinkTarget().flatMap(target -> findFile(target, kind)));
  }

  private Optional<Path> findLinkTarget() {
    try {
      return Files.isSymbolicLink(imagePath)
          ? Optional.of(imagePath.toRealPath())
          : Optional.empty();
    } catch (IOException _) {
      return Optional.empty(); // Reading the image reports the failure.
    }
  }

  private static Optional<Path> findFile(Path image, Kind kind) {
    return kind.listNames(String.valueOf(image.getFileName())).stream()
        .map(image::resolveSibling)
        .filter(path -> Files.exists(path, LinkOption.NOFOLLOW_LINKS))
        .findFirst();
  }
}
