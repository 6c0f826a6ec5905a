package io.kelvin.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.Secret;
import io.kelvin.transport.http.HttpRequest;
import io.kelvin.transport.http.HttpResponse;
import io.kelvin.transport.http.HttpRouter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DataUrlsTest {
  private static final long NOW = 1_000_000;
  private final DataUrls urls = new DataUrls(new Secret("the secret of the test cluster"));

  @Test
  void carriesClaimsToTheComputeNode() {
    assertEquals(
        new Ticket("/v1/datasets/a%20b%2F%2B%3F/tiles", "", -7, NOW + DataUrls.LIFETIME_MILLIS),
        authorize(urls.createUploadUrl("", "a b/+?", -7, NOW), NOW));
    List<String> sources = List.of("127.0.0.1:1", "[::1]:2");
    var download =
        (DataUrls.Download) authorize(urls.createDownloadUrl("", -5, 3, 99, sources, -7, NOW), NOW);
    assertEquals(List.of(-5L, 3), List.of(download.blob().getId(), download.blob().getPart()));
    assertEquals(99, download.length());
    assertEquals(sources, download.sourceAddresses());
  }

  @Test
  void refusesAChangedExpiredOrForeignTicket() {
    String url = urls.createUploadUrl("", "swath", -7, NOW);
    for (int index = url.indexOf('=') + 1; index < url.length(); index++) {
      char replacement = url.charAt(index) == '1' ? '2' : '1';
      assertRefused(url.substring(0, index) + replacement + url.substring(index + 1), NOW);
      assertRefused(url.substring(0, index), NOW);
    }
    assertRefused(url.replace("swath", "other"), NOW);
    assertRefused(url.replace("/v1/datasets/swath/tiles", "/v1/results/1/1"), NOW);
    assertRefused(url.substring(0, url.indexOf('?')), NOW);
    assertRefused(url, NOW + DataUrls.LIFETIME_MILLIS + 1);
    DataUrls foreign = new DataUrls(new Secret("the secret of another cluster"));
    assertRefused(foreign.createUploadUrl("", "swath", -7, NOW), NOW);
  }

  private void assertRefused(String uri, long epochMillis) {
    assertEquals(
        ErrorCode.UNAUTHENTICATED,
        assertThrows(KelvinException.class, () -> authorize(uri, epochMillis)).getCode());
  }

  private Object authorize(String uri, long epochMillis) {
    HttpRequest request = HttpRequest.of("GET", uri, Map.of(), new byte[0]);
    CompletableFuture<HttpResponse> response = new CompletableFuture<>();
    new HttpRouter()
        .add("GET", DataUrls.UPLOAD_ROUTE, _ -> response)
        .add("GET", DataUrls.DOWNLOAD_ROUTE, _ -> response)
        .handle(request);
    boolean isUpload = uri.startsWith("/v1/datasets");
    Ticket ticket = isUpload ? urls.readUploadTicket(request) : urls.readDownloadTicket(request);
    ticket.checkExpiry(epochMillis);
    return isUpload ? ticket : DataUrls.parseDownload(request, ticket);
  }
}
