package io.kelvin.planner;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.protocol.proto.ClusterState;
import io.kelvin.protocol.proto.Member;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShapeChooserTest {
  @Test
  void onlyASmallQueryOnACrowdedHostIgnoresTheRegions() {
    ClusterProfile separate = Fixtures.createCluster(200, 256 * Fixtures.MIB);
    List<Member> colocated =
        separate.computeNodes.stream()
            .map(
                member ->
                    member.toBuilder()
                        .setInfo(member.getInfo().toBuilder().setHost("host"))
                        .build())
            .toList();
    ClusterProfile crowded = new ClusterProfile(colocated, ClusterState.getDefaultInstance());

    assertTrue(hasRegions(200, separate));
    assertFalse(hasRegions(200, crowded));
    assertTrue(hasRegions(2_000, crowded));
  }

  private static boolean hasRegions(int tileCount, ClusterProfile cluster) {
    QueryModel model = QueryModel.create(Fixtures.createGlobalSpec(1, ""));
    SectionTable sections = Fixtures.createSections(tileCount, Fixtures.drawUniformBoxes());
    return !ShapeChooser.chooseShape(model, sections, cluster).getRegions().isEmpty();
  }
}
