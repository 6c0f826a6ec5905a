package io.kelvin.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kelvin.protocol.BlobMessages;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.transport.Secret;
import io.kelvin.transport.http.HttpRequest;
import java.net.URLEncoder;
import java.util.List;

/** The URLs of compute nodes' data routes: coordinators create them, compute nodes check them. */
public final class DataUrls {
  public static final String UPLOAD_ROUTE = "/v1/datasets/{dataset}/tiles";
  public static final String DOWNLOAD_ROUTE = "/v1/results/{result}/{slice}";
  public static final long LIFETIME_MILLIS = 15 * 60_000;

  /**
   * What a download URL permits.
   *
   * @param sourceAddresses the transport addresses of the nodes that have the slice pack
   */
  public record Download(BlobId blob, int length, List<String> sourceAddresses) {}

  private final Secret secret;

  public DataUrls(Secret secret) {
    this.secret = secret;
  }

  /** Returns a URL, with a query string, on the compute node at {@code httpUrl}. */
  public String createUploadUrl(String httpUrl, String dataset, long tokenId, long epochMillis) {
    return httpUrl + appendTicket(getUploadPath(dataset), "", tokenId, epochMillis);
  }

  /** Returns a URL, with a query string, on the compute node at {@code httpUrl}. */
  public String createDownloadUrl(
      String httpUrl,
      long resultId,
      int slice,
      int length,
      List<String> sourceAddresses,
      long tokenId,
      long epochMillis) {
    String path = "/v1/results/" + Long.toHexString(resultId) + "/" + slice;
    return httpUrl
        + appendTicket(
            path, length + " " + String.join(" ", sourceAddresses), tokenId, epochMillis);
  }

  /** Checks the signature of a request to {@link #UPLOAD_ROUTE}, but not the expiry or token. */
  public Ticket readUploadTicket(HttpRequest request) {
    return readTicket(request, getUploadPath(request.getPathParameter("dataset")));
  }

  /** Checks the signature of a request to {@link #DOWNLOAD_ROUTE}, but not the expiry or token. */
  public Ticket readDownloadTicket(HttpRequest request) {
    return readTicket(request, request.getPath());
  }

  public static Download parseDownload(HttpRequest request, Ticket ticket) {
    List<String> claims = List.of(ticket.claims().split(" "));
    BlobId blob =
        BlobMessages.createPackId(
            Long.parseUnsignedLong(request.getPathParameter("result"), 16),
            Integer.parseInt(request.getPathParameter("slice")));
    return new Download(
        blob, Integer.parseInt(claims.getFirst()), claims.subList(1, claims.size()));
  }

  private static String getUploadPath(String dataset) {
    return "/v1/datasets/" + URLEncoder.encode(dataset, UTF_8).replace("+", "%20") + "/tiles";
  }

  private String appendTicket(String path, String claims, long tokenId, long epochMillis) {
    return path
        + "?ticket="
        + new Ticket(path, claims, tokenId, epochMillis + LIFETIME_MILLIS).encode(secret);
  }

  private Ticket readTicket(HttpRequest request, String path) {
    Ticket ticket = Ticket.decode(request.getParameter("ticket"), secret, path);
    request.markAuthenticated();
    return ticket;
  }
}
