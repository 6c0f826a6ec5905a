package io.kelvin.driver;

import com.google.protobuf.ByteString;
import io.kelvin.core.LanguageVersion;
import io.kelvin.core.QueryIdentity;
import io.kelvin.planner.Planner;
import io.kelvin.planner.QueryModel;
import io.kelvin.protocol.TaskSets;
import io.kelvin.protocol.proto.KeptState;
import io.kelvin.protocol.proto.PlanShape;
import io.kelvin.protocol.proto.QuerySpec;
import java.util.Optional;
import org.roaringbitmap.RoaringBitmap;

/**
 * What the catalog matches a query and its base by.
 *
 * @param key {@code KeptState.key}; empty if the query permits no reuse
 * @param timeJson {@code KeptState.time_json}
 */
record StateIdentity(ByteString key, String timeJson) {
  static StateIdentity create(QuerySpec spec) {
    QueryModel model = QueryModel.create(spec);
    if (!QueryIdentity.permitsReuse(model.query())) {
      return new StateIdentity(ByteString.EMPTY, "");
    }
    byte[] key =
        QueryIdentity.computeStateKey(
            model.query(),
            LanguageVersion.fromNumber(spec.getLanguageVersion()),
            model.accumulator().describeEncoding());
    return new StateIdentity(ByteString.copyFrom(key), QueryIdentity.getTimeJson(model.query()));
  }

  /** Returns what the catalog records of the state of a query that has succeeded. */
  Optional<KeptState> describeState(Planner planner, RoaringBitmap emptyBlocks) {
    if (key.isEmpty()) {
      return Optional.empty();
    }
    PlanShape shape = planner.getDecomposition().shape();
    KeptState.Builder state =
        KeptState.newBuilder()
            .setKey(key)
            .setTimeJson(timeJson)
            .setBlockWidthLog2(shape.getBlockWidthLog2())
            .setBlockHeightLog2(shape.getBlockHeightLog2())
            .setStepsPerBlock(shape.getStepsPerBlock());
    if (planner.keepsState()) {
      state
          .setPlanHash(shape.getPlanHash())
          .setSelectionHash(planner.getDecomposition().sections().getSelectionHash())
          .setEmptyBlocks(TaskSets.encode(emptyBlocks));
    }
    return Optional.of(state.build());
  }
}
