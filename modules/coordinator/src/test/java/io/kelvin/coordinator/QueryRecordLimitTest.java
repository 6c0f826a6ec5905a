package io.kelvin.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.kelvin.coordinator.query.QueryTable;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.protocol.CoordinatorMemory.Share;
import io.kelvin.protocol.QuerySpecs;
import io.kelvin.protocol.proto.QueryPhase;
import io.kelvin.protocol.proto.QueryRecord;
import io.kelvin.protocol.proto.QuerySpec;
import java.lang.ref.WeakReference;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The heap that the records of queries take. */
class QueryRecordLimitTest {
  private static final int VERTEX_COUNT = 10_000;
  private static final Query SMALL_QUERY = parseQuery(TestCluster.QUERY_JSON);
  static final Query MASKED_QUERY = createMaskedQuery();

  private final TestCluster cluster = new TestCluster(2, 1);

  @BeforeEach
  void ingestTile() {
    cluster.ingestTiles(1);
  }

  @Test
  void endedQueriesLoseTheirTextAndKeepTheirKeyAndOutcome() {
    List<Long> ids =
        IntStream.range(0, 30).mapToObj(index -> cancelQuery(MASKED_QUERY, "k" + index)).toList();
    assertTrue(countRecordBytes() < TestCluster.MEMORY.getBytes(Share.QUERY_HISTORY));
    QueryRecord first = submitQuery(MASKED_QUERY, "ada", "k0");
    assertEquals(ids.getFirst(), first.getSpec().getQueryId());
    assertEquals(QueryPhase.QUERY_PHASE_CANCELLED, first.getPhase());
    assertEquals("", first.getSpec().getQueryJson());
    assertEquals(
        MASKED_QUERY.json(),
        cluster.catalog.findQuery(ids.getLast()).orElseThrow().getSpec().getQueryJson());
  }

  @Test
  void oldestEndedQueriesAreForgottenAndActiveOnesAreNot() {
    long activeId = submitQuery(SMALL_QUERY, "ada", "active").getSpec().getQueryId();
    List<Long> ids =
        IntStream.range(0, 1_250).mapToObj(index -> cancelQuery(SMALL_QUERY, "k" + index)).toList();
    assertTrue(cluster.catalog.findQuery(ids.getFirst()).isEmpty());
    assertTrue(cluster.catalog.findQuery(ids.get(750)).isPresent());
    assertEquals(
        SMALL_QUERY.json(),
        cluster.catalog.findQuery(activeId).orElseThrow().getSpec().getQueryJson());
  }

  @Test
  void activeQueriesAreRefusedBeyondTheirShareOfTheHeap() {
    KelvinException error =
        assertThrows(
            KelvinException.class,
            () -> IntStream.range(0, 15).forEach(i -> submitQuery(MASKED_QUERY, "ada", "k" + i)));
    assertEquals(ErrorCode.REFUSED, error.getCode());
    assertTrue(error.getMessage().contains("of the leader's heap"), error.getMessage());
    long firstId = cluster.catalog.getQueries().getFirst().getSpec().getQueryId();
    cluster.await(cluster.getLeader().queries().cancelQuery(firstId));
    submitQuery(MASKED_QUERY, "ada", "again");
  }

  @Test
  void coordinatesAreRefusedBeyondTheirShareOfTheHeap() {
    String template =
        """
        {"dataset": "%s", "bbox": [0, 0, 8, 8], "grid": {"width": %d, "height": 1},
         "aggregates": {"count": {"op": "count"}}}""";
    long maxWidth = TestCluster.MEMORY.getBytes(Share.COORDINATES) / 10 / Long.BYTES - 1;
    submitQuery(parseQuery(template.formatted(SMALL_QUERY.dataset(), maxWidth)), "ada", "at");
    Query above = parseQuery(template.formatted(SMALL_QUERY.dataset(), maxWidth + 1));
    KelvinException error =
        assertThrows(KelvinException.class, () -> submitQuery(above, "ada", "above"));
    assertEquals(ErrorCode.REFUSED, error.getCode());
    assertTrue(error.getMessage().contains("of the leader's heap"), error.getMessage());
  }

  @Test
  void textOutsideLatin1StaysUtf8InItsRecord() throws ReflectiveOperationException {
    String mask =
        """
        "mask": {"type": "Feature", "properties": {"name": "Łódź"}, "geometry":
          {"type": "Polygon", "coordinates": [[[1, 1], [5, 1], [5, 5], [1, 1]]]}},
        """;
    Query query = parseQuery(TestCluster.QUERY_JSON.replace("\"grid\"", mask + "\"grid\""));
    QuerySpec spec = submitQuery(query, "ada", "k").getSpec();
    Field storedText = QuerySpec.class.getDeclaredField("queryJson_");
    storedText.setAccessible(true);
    assertInstanceOf(ByteString.class, storedText.get(spec));

    assertEquals(query.json(), QuerySpecs.parseQuery(spec).json());
    assertInstanceOf(ByteString.class, storedText.get(spec));

    QueryRecord ended = cluster.await(cluster.getLeader().queries().cancelQuery(spec.getQueryId()));
    assertInstanceOf(ByteString.class, storedText.get(ended.getSpec()));
  }

  @Test
  void longTextIsStoredInSmallArrays() {
    long queryId = cancelQuery(MASKED_QUERY, "k");
    QuerySpec spec = cluster.catalog.findQuery(queryId).orElseThrow().getSpec();
    assertEquals(MASKED_QUERY.json(), QuerySpecs.parseQuery(spec).json());
    assertTrue(
        spec.getQueryJsonBytes().asReadOnlyByteBufferList().stream()
            .allMatch(buffer -> buffer.capacity() <= 64 << 10));
  }

  @Test
  void leaderDoesNotRetainAnEndedQuery() throws ReflectiveOperationException {
    long queryId = TestQuery.submit(cluster, "ada").id;
    Method findActiveQuery = QueryTable.class.getDeclaredMethod("findActiveQuery", long.class);
    findActiveQuery.setAccessible(true);
    WeakReference<Object> activeQuery =
        new WeakReference<>(
            findActiveQuery.invoke(cluster.getLeader().queries().getTable(), queryId));
    assertNotNull(activeQuery.get());

    cluster.await(cluster.getLeader().queries().cancelQuery(queryId));
    cluster.loop.runFor(100);
    System.gc();
    assertNull(activeQuery.get());
  }

  private long countRecordBytes() {
    return cluster.catalog.getQueries().stream().mapToLong(QueryRecord::getSerializedSize).sum();
  }

  private QueryRecord submitQuery(Query query, String user, String key) {
    return cluster.await(cluster.getLeader().queries().submitQuery(query, user, key));
  }

  private long cancelQuery(Query query, String key) {
    long queryId = submitQuery(query, "ada", key).getSpec().getQueryId();
    cluster.await(cluster.getLeader().queries().cancelQuery(queryId));
    return queryId;
  }

  private static Query createMaskedQuery() {
    String ring =
        IntStream.rangeClosed(0, VERTEX_COUNT)
            .mapToDouble(index -> 2 * Math.PI * (index % VERTEX_COUNT) / VERTEX_COUNT)
            .mapToObj(angle -> "[" + (4 + Math.cos(angle)) + "," + (4 + Math.sin(angle)) + "]")
            .collect(Collectors.joining(","));
    String mask = "\"mask\": {\"type\": \"Polygon\", \"coordinates\": [[" + ring + "]]}, ";
    return parseQuery(TestCluster.QUERY_JSON.replace("\"grid\"", mask + "\"grid\""));
  }

  private static Query parseQuery(String json) {
    return QueryParser.parse(json.getBytes(StandardCharsets.UTF_8));
  }
}
