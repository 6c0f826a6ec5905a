package io.kelvin.sources;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.DefaultAwsRegionProviderChain;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Reads {@code s3://BUCKET/KEY}, with the AWS SDK's usual settings. Thread-safe. */
final class S3Store implements AutoCloseable {
  private static final String PREFIX = "s3://";

  /** An object, or a prefix of objects. */
  final class S3File implements SourceFile {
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
      return Optional.of(formatRevision(head.contentLength(), head.eTag()));
    }

    @Override
    public Content openContent() throws IOException {
      ResponseInputStream<GetObjectResponse> body =
          sendRequest(() -> client.getObject(request -> request.bucket(bucket).key(key)));
      return new Content(
          new FilterInputStream(body) {
            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
              return sendRead(() -> in.read(buffer, offset, length));
            }

            @Override
            public void close() {
              body.abort(); // After the last byte, the connection is back in its pool.
            }
          },
          Optional.of(formatRevision(body.response().contentLength(), body.response().eTag())));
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
    public List<SourceFile> resolveSiblings(List<String> names) {
      String directory = key.substring(0, key.lastIndexOf('/') + 1);
      return names.stream()
          .<SourceFile>map(name -> new S3File(bucket, directory + name, null))
          .toList();
    }

    /** Passes each object below this prefix to {@code consumer}, with its relative path. */
    void listObjects(Consumer<Map.Entry<String, S3File>> consumer) {
      String prefix = key.isEmpty() || key.endsWith("/") ? key : key + "/";
      String token = null;
      do {
        ListObjectsV2Request request =
            ListObjectsV2Request.builder()
                .bucket(bucket)
                .prefix(prefix)
                .continuationToken(token)
                .build();
        ListObjectsV2Response page =
            Retries.runTransfer(
                getLocation(), () -> sendRequest(() -> client.listObjectsV2(request)));
        page.contents()
            .forEach(
                object ->
                    consumer.accept(
                        Map.entry(
                            object.key().substring(prefix.length()),
                            new S3File(
                                bucket,
                                object.key(),
                                formatRevision(object.size(), object.eTag())))));
        token = page.nextContinuationToken();
      } while (token != null);
    }

    /** Omits the server's message, which can quote the access key and the signed request. */
    private <T> T sendRequest(Supplier<T> request) throws IOException {
      try {
        return request.get();
      } catch (S3Exception failure) {
        String code = Objects.requireNonNullElse(failure.awsErrorDetails().errorCode(), "");
        String hint = failure.statusCode() == 403 && isAnonymous ? " (no credentials are set)" : "";
        throw Retries.classifyStatus(getLocation(), failure.statusCode(), code + hint, 0);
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
    AwsCredentialsProvider credentials = findCredentials(environment);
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
            .httpClientBuilder(
                Apache5HttpClient.builder()
                    .connectionTimeout(Retries.IO_TIMEOUT)
                    .socketTimeout(Retries.IO_TIMEOUT)
                    .connectionAcquisitionTimeout(Retries.IO_TIMEOUT))
            .build();
  }

  private static AwsCredentialsProvider findCredentials(Map<String, String> environment) {
    if (environment.getOrDefault("AWS_NO_SIGN_REQUEST", "").matches("(?i)yes|true|1")) {
      return AnonymousCredentialsProvider.create();
    }
    AwsCredentialsProvider provider = DefaultCredentialsProvider.builder().build();
    try {
      provider.resolveCredentials();
      return provider;
    } catch (SdkClientException _) {
      return AnonymousCredentialsProvider.create();
    }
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

  private static String formatRevision(Long length, String entityTag) {
    return length + " " + entityTag;
  }

  @Override
  public void close() {
    client.close();
  }
}
