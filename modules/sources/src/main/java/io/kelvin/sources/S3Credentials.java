package io.kelvin.sources;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.util.List;
import java.util.Map;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.profiles.ProfileFile;

/** Chooses between the AWS SDK's credentials and anonymous requests. */
final class S3Credentials {
  private static final List<String> VARIABLES =
      List.of(
          "AWS_ACCESS_KEY_ID",
          "AWS_WEB_IDENTITY_TOKEN_FILE",
          "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",
          "AWS_CONTAINER_CREDENTIALS_FULL_URI");

  private static final List<String> PROFILE_KEYS =
      List.of(
          "aws_access_key_id", "role_arn", "credential_process", "sso_session", "sso_start_url");

  private S3Credentials() {}

  /** Throws if credentials are configured, but cannot be obtained. */
  static AwsCredentialsProvider createProvider(Map<String, String> environment) {
    if (environment.getOrDefault("AWS_NO_SIGN_REQUEST", "").matches("(?i)yes|true|1")) {
      return AnonymousCredentialsProvider.create();
    }
    AwsCredentialsProvider provider = DefaultCredentialsProvider.builder().build();
    try {
      provider.resolveCredentials();
      return provider;
    } catch (SdkClientException failure) {
      if (!isConfigured(environment)) {
        return AnonymousCredentialsProvider.create();
      }
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "the configured AWS credentials cannot be obtained; repair them, or set AWS_NO_SIGN_REQUEST=YES for a public bucket: "
              + failure.getMessage());
    }
  }

  /** A profile that has only settings such as a region configures no credentials. */
  private static boolean isConfigured(Map<String, String> environment) {
    String name = environment.getOrDefault("AWS_PROFILE", "");
    return VARIABLES.stream().anyMatch(key -> !environment.getOrDefault(key, "").isBlank())
        || ProfileFile.defaultProfileFile()
            .profile(name.isBlank() ? "default" : name)
            .map(profile -> PROFILE_KEYS.stream().anyMatch(profile.properties()::containsKey))
            .orElse(!name.isBlank() && !name.equals("default"));
  }
}
