package io.kelvin.protocol;

import io.kelvin.protocol.proto.AwaitIdenticalQueryRequest;
import io.kelvin.protocol.proto.AwaitIdenticalQueryResponse;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.CheckTicketRequest;
import io.kelvin.protocol.proto.CheckTicketResponse;
import io.kelvin.protocol.proto.CommitUploadRequest;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.FinishQueryRequest;
import io.kelvin.protocol.proto.GetCoordinatorsResponse;
import io.kelvin.protocol.proto.GetMembersRequest;
import io.kelvin.protocol.proto.GetMembersResponse;
import io.kelvin.protocol.proto.HeartbeatRequest;
import io.kelvin.protocol.proto.HeartbeatResponse;
import io.kelvin.protocol.proto.ListFinishedSlicesRequest;
import io.kelvin.protocol.proto.ListFinishedSlicesResponse;
import io.kelvin.protocol.proto.ListTilesRequest;
import io.kelvin.protocol.proto.LocateTilesRequest;
import io.kelvin.protocol.proto.LocateTilesResponse;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.PlaceTileRequest;
import io.kelvin.protocol.proto.PlaceTileResponse;
import io.kelvin.protocol.proto.RecoverSliceRequest;
import io.kelvin.protocol.proto.RecoverSliceResponse;
import io.kelvin.protocol.proto.RenewUploadRequest;
import io.kelvin.protocol.proto.ReportLostTilesRequest;
import io.kelvin.protocol.proto.ReportProgressRequest;
import io.kelvin.protocol.proto.ReportProgressResponse;
import io.kelvin.protocol.proto.ReserveMemoryRequest;
import io.kelvin.protocol.proto.ReserveMemoryResponse;
import io.kelvin.protocol.proto.TileAcknowledgement;
import io.kelvin.protocol.proto.TilePage;
import io.kelvin.transport.Method;

/** Methods of the coordinator leader. Any other coordinator replies NOT_LEADER. */
public final class LeaderMethods {
  /** How often a relay calls {@link #RENEW_UPLOAD} for an undecided upload. */
  public static final long UPLOAD_RENEWAL_INTERVAL_MILLIS = 1000;

  /** The same for an upload whose copies are being written, if it has advanced. */
  public static final long WRITE_RENEWAL_INTERVAL_MILLIS = 5000;

  public static final Method<HeartbeatRequest, HeartbeatResponse> HEARTBEAT =
      new Method<>(200, "heartbeat", HeartbeatRequest.parser(), HeartbeatResponse.parser());
  public static final Method<GetMembersRequest, GetMembersResponse> GET_MEMBERS =
      new Method<>(201, "get_members", GetMembersRequest.parser(), GetMembersResponse.parser());

  // Id 202 had another division into pages. One query must not mix the two.
  public static final Method<ListTilesRequest, TilePage> LIST_TILES =
      new Method<>(208, "list_tiles", ListTilesRequest.parser(), TilePage.parser());
  public static final Method<LocateTilesRequest, LocateTilesResponse> LOCATE_TILES =
      new Method<>(203, "locate_tiles", LocateTilesRequest.parser(), LocateTilesResponse.parser());
  public static final Method<ReserveMemoryRequest, ReserveMemoryResponse> RESERVE_MEMORY =
      new Method<>(
          204, "reserve_memory", ReserveMemoryRequest.parser(), ReserveMemoryResponse.parser());
  public static final Method<ReportProgressRequest, ReportProgressResponse> REPORT_PROGRESS =
      new Method<>(
          205, "report_progress", ReportProgressRequest.parser(), ReportProgressResponse.parser());
  public static final Method<FinishQueryRequest, Empty> FINISH_QUERY =
      new Method<>(206, "finish_query", FinishQueryRequest.parser(), Empty.parser());
  public static final Method<RecoverSliceRequest, RecoverSliceResponse> RECOVER_SLICE =
      new Method<>(
          215, "recover_slice", RecoverSliceRequest.parser(), RecoverSliceResponse.parser());

  public static final Method<AwaitIdenticalQueryRequest, AwaitIdenticalQueryResponse>
      AWAIT_IDENTICAL_QUERY =
          new Method<>(
              245,
              "await_identical_query",
              AwaitIdenticalQueryRequest.parser(),
              AwaitIdenticalQueryResponse.parser());

  public static final Method<PlaceTileRequest, PlaceTileResponse> PLACE_TILE =
      new Method<>(210, "place_tile", PlaceTileRequest.parser(), PlaceTileResponse.parser());
  public static final Method<CommitUploadRequest, TileAcknowledgement> COMMIT_UPLOAD =
      new Method<>(
          211, "commit_upload", CommitUploadRequest.parser(), TileAcknowledgement.parser());
  public static final Method<RenewUploadRequest, Empty> RENEW_UPLOAD =
      new Method<>(291, "renew_upload", RenewUploadRequest.parser(), Empty.parser());
  public static final Method<ReportLostTilesRequest, Empty> REPORT_LOST_TILES =
      new Method<>(212, "report_lost_tiles", ReportLostTilesRequest.parser(), Empty.parser());

  public static final Method<CheckTicketRequest, CheckTicketResponse> CHECK_TICKET =
      new Method<>(230, "check_ticket", CheckTicketRequest.parser(), CheckTicketResponse.parser());

  /** The last call of a storage or compute node's process, which names it. */
  public static final Method<BlobCopy, Empty> REPORT_STOP =
      new Method<>(213, "report_stop", BlobCopy.parser(), Empty.parser());

  public static final Method<ListFinishedSlicesRequest, ListFinishedSlicesResponse>
      LIST_FINISHED_SLICES =
          new Method<>(
              250,
              "list_finished_slices",
              ListFinishedSlicesRequest.parser(),
              ListFinishedSlicesResponse.parser());

  /**
   * Has the node id and the process id of a compute node that is about to exit. The incarnation is
   * any random number, which tells apart processes of equal id.
   */
  public static final Method<NodeInfo, Empty> REPORT_OUT_OF_MEMORY =
      new Method<>(251, "report_out_of_memory", NodeInfo.parser(), Empty.parser());

  /** Like {@link #REPORT_OUT_OF_MEMORY}, for another uncaught error in the code of queries. */
  public static final Method<NodeInfo, Empty> REPORT_UNCAUGHT_ERROR =
      new Method<>(273, "report_uncaught_error", NodeInfo.parser(), Empty.parser());

  /** Unlike the others, this is served by followers too. */
  public static final Method<Empty, GetCoordinatorsResponse> GET_COORDINATORS =
      new Method<>(222, "get_coordinators", Empty.parser(), GetCoordinatorsResponse.parser());

  private LeaderMethods() {}
}
