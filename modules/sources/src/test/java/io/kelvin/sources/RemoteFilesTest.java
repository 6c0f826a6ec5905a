package io.kelvin.sources;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.KelvinException;
import io.kelvin.sources.MockServer.Reply;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.GZIPOutputStream;
import org.apache.hc.client5.http.utils.DateUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The replies of HTTP and S3 servers. */
class RemoteFilesTest {
  private static final String ENDPOINT_PROPERTY = "aws.endpointUrl";
  private static final String FIRST_DATE = "Thu, 01 Jan 2026 00:00:00 GMT";

  private final MockServer server = new MockServer();
  private final SourceStores stores =
      new SourceStores(
          Map.of(
              "NETRC",
              "absent",
              "AWS_NO_SIGN_REQUEST",
              "YES",
              "AWS_ENDPOINT_URL",
              server.getUrl()));

  RemoteFilesTest() throws IOException {
    System.setProperty(ENDPOINT_PROPERTY, server.getUrl());
  }

  @AfterEach
  void closeServer() throws IOException {
    stores.close();
    server.close();
    System.clearProperty(ENDPOINT_PROPERTY);
  }

  private SourceFile getFile(String scheme, String key) {
    return stores.getFile((scheme.equals("s3") ? "s3:/" : server.getUrl()) + "/bucket/" + key);
  }

  private List<SourceFile> listBucket() {
    List<SourceFile> files = new ArrayList<>();
    stores.listObjects(getFile("s3", ""), (_, file) -> files.add(file));
    return files;
  }

  private static String formatPage(String paging, String objectFields) {
    return "<ListBucketResult>%s<Contents><Key>a.nc</Key><Size>1</Size>%s</Contents></ListBucketResult>"
        .formatted(paging, objectFields);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "token"})
  void endsListingAtPageThatIsNotTruncated(String token) {
    var requestCount = new AtomicInteger();
    String paging =
        "<IsTruncated>false</IsTruncated><NextContinuationToken>%s</NextContinuationToken>"
            .formatted(token);
    server.setRoute(
        "/bucket",
        _ ->
            requestCount.incrementAndGet() > 1
                ? Reply.ofStatus(403, Map.of())
                : Reply.ofText(formatPage(paging, "")));
    assertEquals(1, listBucket().size());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<NextMarker>a.nc</NextMarker>",
        "<NextContinuationToken></NextContinuationToken>",
        "<NextContinuationToken>same</NextContinuationToken>"
      })
  void refusesTruncatedListingWithoutNewToken(String paging) {
    server.setText("/bucket", formatPage("<IsTruncated>true</IsTruncated>" + paging, ""));
    String message = assertThrows(KelvinException.class, this::listBucket).getMessage();
    assertTrue(message.contains("incomplete"), message);
  }

  @ParameterizedTest
  @CsvSource({"'<ETag>abc</ETag>', '\"abc\"'", "'', '\"\"'"})
  void listsTheRevisionThatTheObjectHas(String listedTag, String entityTag) throws IOException {
    server.setText(
        "/bucket",
        formatPage("", listedTag + "<LastModified>2026-01-01T00:00:00.123Z</LastModified>"));
    server.setRoute(
        "/bucket/a.nc",
        _ -> Reply.ofStatus(200, Map.of("ETag", entityTag, "Last-Modified", FIRST_DATE)));
    assertEquals(
        getFile("s3", "a.nc").fetchRevision().orElseThrow(),
        listBucket().getFirst().fetchRevision().orElseThrow());
  }

  @ParameterizedTest
  @ValueSource(strings = {"s3", "http"})
  void emptyEntityTagIsNoRevision(String scheme) throws IOException {
    List<Optional<String>> revisions = new ArrayList<>();
    for (String date : List.of(FIRST_DATE, "Fri, 02 Jan 2026 00:00:00 GMT")) {
      server.setRoute(
          "/bucket/a.nc", _ -> Reply.ofStatus(200, Map.of("ETag", "\"\"", "Last-Modified", date)));
      revisions.add(getFile(scheme, "a.nc").fetchRevision());
    }
    assertNotEquals(revisions.getFirst(), revisions.getLast());
    server.setRoute("/bucket/a.nc", _ -> Reply.ofStatus(200, Map.of("ETag", "\"\"")));
    assertEquals(Optional.empty(), getFile(scheme, "a.nc").fetchRevision());
  }

  @Test
  void revisionChangesWithTargetOfRedirect() throws IOException {
    List<Optional<String>> revisions = new ArrayList<>();
    for (String path : List.of("/a.nc", "/b.nc")) {
      server.setRoute(path, _ -> Reply.ofStatus(200, Map.of("Last-Modified", FIRST_DATE)));
      server.setRoute("/bucket/latest.nc", _ -> Reply.ofStatus(302, Map.of("Location", path)));
      revisions.add(getFile("http", "latest.nc").fetchRevision());
    }
    assertNotEquals(revisions.getFirst(), revisions.getLast());
  }

  @ParameterizedTest
  @CsvSource({
    "?day=1&X-Amz-Date=1&X-Amz-Signature=x, ?day=1",
    "?Expires=1&Signature=x&AWSAccessKeyId=y, ''",
    "?st=1&se=2&sv=3&sig=x&sp=r, ''",
    "?st=1&se=2&sig=x, ?st=1&se=2&sig=x",
    "?versionId=1&expires=2, ?versionId=1&expires=2"
  })
  void identityHasQueryWithoutSignature(String query, String expected) {
    assertEquals(
        server.getUrl() + "/bucket/a.nc" + expected, getFile("http", "a.nc" + query).getIdentity());
  }

  @ParameterizedTest
  @CsvSource({"s3, a.nc, true", "http, a[1].nc, true", "http, a.nc.gz, false"})
  void decodesContentEncodingUnlessItIsThatOfTheName(String scheme, String name, boolean isDecoded)
      throws IOException {
    var encoded = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(encoded)) {
      gzip.write(7);
    }
    server.setRoute(
        "/bucket/" + name,
        _ -> new Reply(200, Map.of("Content-Encoding", "gzip"), encoded.toByteArray()));
    try (InputStream stream = getFile(scheme, name).openContent().stream()) {
      assertArrayEquals(isDecoded ? new byte[] {7} : encoded.toByteArray(), stream.readAllBytes());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"s3", "http"})
  void waitsUntilTheDateOfRetryAfter(String scheme) {
    SourceFile file = getFile(scheme, "a.nc");
    List<Instant> requestTimes = new CopyOnWriteArrayList<>();
    server.setRoute(
        "/bucket/a.nc",
        _ -> {
          requestTimes.add(Instant.now());
          String date = DateUtils.formatStandardDate(requestTimes.getFirst().plusSeconds(3));
          return Reply.ofStatus(requestTimes.size() == 1 ? 503 : 200, Map.of("Retry-After", date));
        });
    var _ = Retries.runTransfer("a.nc", file::fetchRevision);
    assertTrue(
        requestTimes.getLast().isAfter(requestTimes.getFirst().plusMillis(1900)),
        requestTimes.toString());
  }
}
