package io.kelvin.cli.ingest;

import io.kelvin.core.KelvinException;
import io.kelvin.ingest.geotiff.Sidecars;
import io.kelvin.ingest.geotiff.Sidecars.Kind;
import io.kelvin.sources.LocalFile;
import io.kelvin.sources.Packaging;
import io.kelvin.sources.RemoteFile;
import io.kelvin.sources.Retries;
import io.kelvin.sources.SourceFile;
import io.kelvin.sources.StagingDirectory;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sidecars of one GeoTIFF. A sidecar is absent only if a listing lacks it, or its request gets
 * 404. Any other refusal is an error, unless a name that cannot exist gets the same answer: then it
 * is unknown whether the sidecar exists. See journal/absent-and-unchanged.md.
 */
final class SidecarLookup {
  private static final String IMPOSSIBLE_SUFFIX = ".kelvin-absent-5f0c9e1b";
  private static final int OK_STATUS = 200;
  private static final int ABSENT_STATUS = 404;
  private static final int SNIFFED_BYTES = 256;

  /** Reads a sidecar or its header, and returns its revision. */
  private final BiFunction<Kind, SourceFile, Optional<String>> reader;

  private final Map<Kind, Optional<String>> revisionsByKind = new EnumMap<>(Kind.class);
  private final Set<Kind> unknownKinds = EnumSet.noneOf(Kind.class);
  private @Nullable String unknownReason;

  private SidecarLookup(SourceFile image, BiFunction<Kind, SourceFile, Optional<String>> reader) {
    this.reader = reader;
    if (image instanceof LocalFile(Path path)) {
      for (Kind kind : Kind.values()) {
        new Sidecars(path).findFile(kind).ifPresent(file -> addSidecar(kind, new LocalFile(file)));
      }
    } else {
      ((RemoteFile) image).listAddresses().forEach(this::searchAddress);
      unknownKinds.removeAll(revisionsByKind.keySet());
    }
  }

  /** Reads no content. */
  static SidecarLookup fetchRevisions(SourceFile image) {
    return new SidecarLookup(image, (_, sidecar) -> SourceRevisions.fetchOwnRevision(sidecar));
  }

  /** Puts the sidecars of {@code image} beside its copy at {@code stagedPath}. */
  static SidecarLookup stageFiles(SourceFile image, Path stagedPath, StagingDirectory staging) {
    // A mask is a TIFF too, so it cannot be told from the image of a service that ignores names.
    var sendsImage = new AtomicBoolean();
    return new SidecarLookup(
        image,
        (kind, sidecar) -> {
          if (sendsImage.get()) {
            throw createContentError(sidecar);
          }
          String name = kind.getUsualName(String.valueOf(stagedPath.getFileName()));
          Consumer<Path> contentCheck =
              path -> {
                if (sidecar instanceof RemoteFile) {
                  sendsImage.set(kind != Kind.MASK && Sidecars.isTiff(path));
                  if (deleteIfOtherContent(path, sendsImage.get())) {
                    throw createContentError(sidecar);
                  }
                }
              };
          return staging.stageSidecar(sidecar, name, contentCheck).revision();
        });
  }

  private static KelvinException createContentError(SourceFile sidecar) {
    return Retries.createStatusError(
        sidecar.getLocation() + ": the server sends a web page or an image for this sidecar",
        OK_STATUS);
  }

  /** Some servers answer every name with a web page, and some services with the image. */
  private static boolean deleteIfOtherContent(Path path, boolean isImage) {
    try (InputStream stream = Files.newInputStream(path)) {
      String start = new String(stream.readNBytes(SNIFFED_BYTES), StandardCharsets.ISO_8859_1);
      return ((start.matches("(?is).*<(!doctype )?html.*") && !start.contains("<PAMDataset"))
              || isImage)
          && Files.deleteIfExists(path);
    } catch (IOException failure) {
      throw KelvinException.from(failure);
    }
  }

  private void addSidecar(Kind kind, SourceFile sidecar) {
    revisionsByKind.put(
        kind, reader.apply(kind, sidecar).map(text -> sidecar.getName() + " " + text));
  }

  private void searchAddress(RemoteFile image) {
    String name = image.getName();
    List<Kind> kinds =
        Stream.of(Kind.values()).filter(kind -> !revisionsByKind.containsKey(kind)).toList();
    Optional<Map<String, RemoteFile>> listing =
        image.listSiblings(Sidecars.getCommonPrefix(name)).filter(files -> files.containsKey(name));
    if (listing.isPresent()) {
      for (Kind kind : kinds) {
        kind.listNames(name).stream()
            .flatMap(sidecarName -> Stream.ofNullable(listing.get().get(sidecarName)))
            .findFirst()
            .ifPresent(sidecar -> addSidecar(kind, sidecar));
      }
    } else if (image.hasParameters()
        && !Packaging.getUncompressedName(name).matches("(?is).*\\.tiff?")) {
      addUnknownKinds(kinds, "its URL is a request to a service");
    } else {
      requestSidecars(image, kinds);
    }
  }

  private void requestSidecars(RemoteFile image, List<Kind> kinds) {
    String name = image.getName();
    String compression = name.substring(Packaging.getUncompressedName(name).length());
    Integer absentStatus = null;
    for (Kind kind : kinds) {
      for (String suffix : Stream.of("", compression).distinct().toList()) {
        try {
          addSidecar(kind, image.resolveSibling(rawName -> kind.getUsualName(rawName) + suffix));
          break;
        } catch (KelvinException failure) {
          int status = Retries.findStatus(failure).orElseThrow(() -> failure);
          if (status == ABSENT_STATUS) {
            continue;
          }
          absentStatus = absentStatus == null ? fetchAbsentStatus(image) : absentStatus;
          if (status != absentStatus) {
            throw failure;
          }
          String reason = "the server answers " + status + " for absent files too";
          addUnknownKinds(List.of(kind), reason);
        }
      }
    }
  }

  private static int fetchAbsentStatus(RemoteFile image) {
    RemoteFile absent = image.resolveSibling(rawName -> rawName + IMPOSSIBLE_SUFFIX);
    try {
      return Retries.runTransfer(
          absent.getLocation(),
          () -> {
            absent.openContent().stream().close();
            return OK_STATUS;
          });
    } catch (KelvinException failure) {
      return Retries.findStatus(failure).orElseThrow(() -> failure);
    }
  }

  private void addUnknownKinds(List<Kind> kinds, String reason) {
    unknownKinds.addAll(kinds);
    unknownReason = reason;
  }

  Set<Kind> getFoundKinds() {
    return revisionsByKind.keySet();
  }

  Set<Kind> getUnknownKinds() {
    return unknownKinds;
  }

  /** Returns why {@link #getUnknownKinds} is not empty. */
  Optional<String> findUnknownReason() {
    return Optional.ofNullable(unknownReason).filter(_ -> !unknownKinds.isEmpty());
  }

  /** Returns {@code imageRevision} with those of the sidecars, or nothing if one is unknown. */
  Optional<String> extendRevision(Optional<String> imageRevision) {
    Optional<String> combined = imageRevision.map(text -> text + " sidecars");
    for (Optional<String> own : revisionsByKind.values()) {
      combined = combined.flatMap(text -> own.map(added -> text + " " + added));
    }
    return combined;
  }
}
