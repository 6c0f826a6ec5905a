package io.kelvin.sources;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Turns paths and URLs into files. It creates each client at its first use. Thread-safe. */
public final class SourceStores implements AutoCloseable {
  private final Map<String, String> environment;
  private @Nullable HttpStore httpStore;
  private @Nullable S3Store s3Store;
  private @Nullable KelvinException s3Failure;

  public SourceStores(Map<String, String> environment) {
    this.environment = environment;
  }

  /** Makes no request. */
  public SourceFile getFile(String location) {
    try {
      if (!Urls.hasScheme(location)) {
        return new LocalFile(Path.of(location));
      }
      String scheme = location.substring(0, location.indexOf(':')).toLowerCase(Locale.ROOT);
      return switch (scheme) {
        case "http", "https" -> getHttpStore().getFile(location);
        case "s3" -> getS3Store().getFile(location);
        case "file" -> new LocalFile(Path.of(Urls.parseReference(location)));
        default ->
            throw new KelvinException(
                ErrorCode.INVALID_INPUT,
                Urls.removeCredentials(location) + ": the scheme is not http, https, s3 or file");
      };
    } catch (IllegalArgumentException _) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT, Urls.removeCredentials(location) + ": not a valid path");
    }
  }

  /**
   * Resolves a URL reference in the content of {@code base}. A remote document cannot name a local
   * file, which would otherwise be uploaded.
   */
  SourceFile resolveLink(SourceFile base, String reference, HttpStore.LinkOptions options) {
    boolean isHttp = reference.matches("(?is)https?://.*");
    if (base instanceof HttpStore.HttpFile http && (isHttp || !Urls.hasScheme(reference))) {
      return http.resolveLink(reference, options);
    }
    if (Urls.hasScheme(reference)) {
      SourceFile target = getFile(reference);
      if (target instanceof LocalFile && !(base instanceof LocalFile)) {
        throw new KelvinException(
            ErrorCode.INVALID_INPUT, base.getLocation() + " links to the local file " + reference);
      }
      return target instanceof HttpStore.HttpFile http
          ? http.resolveLink(reference, options)
          : target;
    }
    if (base instanceof LocalFile(Path path)) {
      return new LocalFile(resolveLocalLink(path, reference));
    }
    Path bucketAndKey = Path.of(base.getLocation().substring("s3:/".length()));
    return getFile("s3:/" + bucketAndKey.resolveSibling(reference).normalize());
  }

  /** A link is percent-encoded, but common libraries write a local path as it is. */
  private static Path resolveLocalLink(Path base, String reference) {
    try {
      Path literal = base.resolveSibling(reference).normalize();
      return Files.exists(literal) || !reference.contains("%")
          ? literal
          : base.resolveSibling(Urls.parseReference("./" + reference).getPath().substring(2))
              .normalize();
    } catch (InvalidPathException _) {
      throw new KelvinException(ErrorCode.INVALID_INPUT, reference + ": not a valid path");
    }
  }

  /**
   * Passes each object below {@code prefix} to {@code consumer}, after its relative path, unless
   * {@code prefix} is not in S3.
   */
  public void listObjects(SourceFile prefix, BiConsumer<String, SourceFile> consumer) {
    if (prefix instanceof S3Store.S3File file) {
      file.listObjects(consumer);
    }
  }

  private synchronized HttpStore getHttpStore() {
    if (httpStore == null) {
      String home = environment.getOrDefault("HOME", System.getProperty("user.home"));
      httpStore = new HttpStore(Path.of(environment.getOrDefault("NETRC", home + "/.netrc")));
    }
    return httpStore;
  }

  private synchronized S3Store getS3Store() {
    if (s3Failure != null) {
      throw s3Failure;
    }
    if (s3Store == null) {
      try {
        s3Store = new S3Store(environment);
      } catch (KelvinException failure) {
        s3Failure = failure; // Otherwise each URL would ask for the credentials again.
        throw failure;
      }
    }
    return s3Store;
  }

  @Override
  public synchronized void close() throws IOException {
    if (s3Store != null) {
      s3Store.close();
    }
    if (httpStore != null) {
      httpStore.close();
    }
  }
}
