package io.kelvin.sources;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.ProxySelector;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.hc.client5.http.impl.routing.SystemDefaultRoutePlanner;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.DefaultAwsRegionProviderChain;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Reads {@code s3://BUCKET/KEY}, with the AWS SDK's usual settings. Thread-safe. */
final class S3Store implements AutoCloseable {
  private static final String PREFIX = "s3://";

  /** An object, or a prefix of objects. */
  final class S3File implements RemoteFile {
    private final String bucket;
    private final String key;
    private final @Nullable String listedRevision;

    private S3File(String bucket, String key, @Nullable String listedRevision) {
      this.bucket = bucket;
      this.key = key;
      this.listedRevision = listedRevision;
    }

    @Override
    public String getLocation() {
      return PREFIX + bucket + "/" + key;
    }

    @Override
    public String getName() {
      return key.substring(key.lastIndexOf('/') + 1);
    }

    @Override
    public Optional<String> fetchRevision() throws IOException {
      if (listedRevision != null) {
        return Optional.of(listedRevision);
      }
      HeadObjectResponse head =
          sendRequest(() -> client.headObject(request -> request.bucket(bucket).key(key)));
      return formatRevision(head.contentLength(), head.eTag(), head.lastModified());
    }

    @Override
    public Content openContent() throws IOException {
      ResponseInputStream<GetObjectResponse> body =
          sendRequest(() -> client.getObject(request -> request.bucket(bucket).key(key)));
      InputStream stream =
          new FilterInputStream(body) {
            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
              return sendRead(() -> in.read(buffer, offset, length));
            }

            @Override
            public void close() {
              body.abort(); // After the last byte, the connection is back in its pool.
            }
          };
      GetObjectResponse response = body.response();
      return new Content(
          Responses.decodeBody(stream, response.contentEncoding(), getName()),
          formatRevision(response.contentLength(), response.eTag(), response.lastModified()));
    }

    /** The SDK reports a wrong checksum or length as an unchecked exception. */
    private static int sendRead(Retries.Transfer<Integer> read) throws IOException {
      try {
        return read.run();
      } catch (SdkException failure) {
        throw new IOException(failure.getMessage(), failure);
      }
    }

    @Override
    public RemoteFile resolveSibling(UnaryOperator<String> renaming) {
      return new S3File(bucket, getDirectory() + renaming.apply(getName()), null);
    }

    private String getDirectory() {
      return key.substring(0, key.lastIndexOf('/') + 1);
    }

    @Override
    public Optional<Map<String, RemoteFile>> listSiblings(String prefix) {
      String directory = getDirectory();
      Map<String, RemoteFile> filesByName = new HashMap<>();
      try {
        listKeys(
            directory + prefix,
            "/",
            file -> filesByName.put(file.key.substring(directory.length()), file));
        return Optional.of(filesByName);
      } catch (KelvinException failure) {
        if (failure.getCode() == ErrorCode.CANCELLED) {
          throw failure;
        }
        return Optional.empty(); // The caller asks for each name instead.
      }
    }

    /** Passes each object below this prefix to {@code consumer}, with its relative path. */
    void listObjects(BiConsumer<String, SourceFile> consumer) {
      String prefix = key.isEmpty() || key.endsWith("/") ? key : key + "/";
      listKeys(prefix, null, file -> consumer.accept(file.key.substring(prefix.length()), file));
    }

    /**
     * The SDK's paginator ends at the first page without a token, even if that page is truncated,
     * and does not notice a repeated token.
     */
    private void listKeys(String prefix, @Nullable String delimiter, Consumer<S3File> consumer) {
      Set<String> usedTokens = new HashSet<>();
      String token = null;
      do {
        ListObjectsV2Request request =
            ListObjectsV2Request.builder()
                .bucket(bucket)
                .prefix(prefix)
                .delimiter(delimiter)
                .continuationToken(token)
                .build();
        ListObjectsV2Response page =
            Retries.runTransfer(
                getLocation(), () -> sendRequest(() -> client.listObjectsV2(request)));
        if (token != null && page.isTruncated() == null && page.contents().isEmpty()) {
          throw createListingError("a further page is no listing");
        }
        token = findNextToken(page);
        if (token != null && !token.isEmpty() && !usedTokens.add(token)) {
          throw createListingError("the server repeats a continuation token");
        }
        for (S3Object object : page.contents()) {
          if (object.key().startsWith(prefix)) {
            Optional<String> revision =
                formatRevision(object.size(), object.eTag(), object.lastModified());
            consumer.accept(new S3File(bucket, object.key(), revision.orElse(null)));
          }
        }
        if (token != null && token.isEmpty()) {
          throw createListingError(
              "a truncated page has no continuation token, as from a server without ListObjectsV2");
        }
      } while (token != null);
    }

    /** Returns null after the last page, and an empty string if a truncated page has no token. */
    private static @Nullable String findNextToken(ListObjectsV2Response page) {
      String token = Objects.requireNonNullElse(page.nextContinuationToken(), "");
      return Objects.requireNonNullElse(page.isTruncated(), !token.isEmpty()) ? token : null;
    }

    private KelvinException createListingError(String reason) {
      return new KelvinException(
          ErrorCode.INVALID_INPUT,
          "%s: the listing is incomplete: %s; list the objects in a --manifest"
              .formatted(getLocation(), reason));
    }

    /** Omits the server's message, which can quote the access key and the signed request. */
    private <T> T sendRequest(Supplier<T> request) throws IOException {
      try {
        return request.get();
      } catch (S3Exception failure) {
        String code = Objects.requireNonNullElse(failure.awsErrorDetails().errorCode(), "");
        String hint = failure.statusCode() == 403 && isAnonymous ? " (no credentials are set)" : "";
        Optional<String> retryAfter =
            failure.awsErrorDetails().sdkHttpResponse().firstMatchingHeader("Retry-After");
        throw Retries.classifyStatus(getLocation(), failure.statusCode(), code + hint, retryAfter);
      } catch (UncheckedIOException failure) {
        throw failure.getCause();
      } catch (SdkException failure) {
        if (failure.getCause() != null) {
          throw new IOException(failure.getMessage(), failure);
        }
        throw new KelvinException(
            ErrorCode.INVALID_INPUT, getLocation() + ": " + failure.getMessage());
      }
    }
  }

  private final S3Client client;
  private final boolean isAnonymous;

  S3Store(Map<String, String> environment) {
    // Off EC2, the address of the instance metadata service belongs to nobody, or to a stranger.
    SdkSystemSetting metadataSetting = SdkSystemSetting.AWS_EC2_METADATA_DISABLED;
    System.setProperty(
        metadataSetting.property(),
        environment.getOrDefault(metadataSetting.environmentVariable(), "true"));
    AwsCredentialsProvider credentials = S3Credentials.createProvider(environment);
    isAnonymous = credentials instanceof AnonymousCredentialsProvider;
    boolean hasEndpoint =
        environment.containsKey("AWS_ENDPOINT_URL")
            || environment.containsKey("AWS_ENDPOINT_URL_S3");
    client =
        S3Client.builder()
            .region(findRegion())
            .credentialsProvider(credentials)
            .forcePathStyle(hasEndpoint)
            .crossRegionAccessEnabled(!hasEndpoint)
            .overrideConfiguration(
                settings -> settings.retryStrategy(AwsRetryStrategy.doNotRetry()))
            .httpClientBuilder(createHttpClientBuilder())
            .build();
  }

  /** By default, the SDK reads only the proxy settings for plain HTTP. */
  private static Apache5HttpClient.Builder createHttpClientBuilder() {
    Apache5HttpClient.Builder builder =
        Apache5HttpClient.builder()
            .connectionTimeout(Retries.IO_TIMEOUT)
            .socketTimeout(Retries.IO_TIMEOUT)
            .connectionAcquisitionTimeout(Retries.IO_TIMEOUT);
    return System.getProperty("https.proxyHost") == null
        ? builder
        : builder
            .proxyConfiguration(
                ProxyConfiguration.builder()
                    .useSystemPropertyValues(false)
                    .useEnvironmentVariableValues(false)
                    .build())
            .httpRoutePlanner(new SystemDefaultRoutePlanner(ProxySelector.getDefault()));
  }

  private static Region findRegion() {
    try {
      return new DefaultAwsRegionProviderChain().getRegion();
    } catch (SdkClientException _) {
      return Region.US_EAST_1;
    }
  }

  /** The key is taken literally, as the AWS command line does. */
  S3File getFile(String url) {
    String[] parts = url.substring(PREFIX.length()).split("/", 2);
    if (!parts[0].matches("[\\w.-]+")) {
      throw Urls.createInvalidError(
          "s3:// needs a bucket's name, and takes its credentials from AWS_ACCESS_KEY_ID or a profile");
    }
    return new S3File(parts[0], parts.length == 2 ? parts[1] : "", null);
  }

  /** A listing has milliseconds, and a header only seconds. */
  private static Optional<String> formatRevision(
      @Nullable Long length, @Nullable String entityTag, @Nullable Instant modificationTime) {
    return Responses.formatRevision(
        length, entityTag, modificationTime == null ? null : modificationTime.getEpochSecond());
  }

  @Override
  public void close() {
    client.close();
  }
}
