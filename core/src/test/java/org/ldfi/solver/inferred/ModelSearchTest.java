package org.ldfi.solver.inferred;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.ldfi.model.FaultSet;
import org.ldfi.solver.diagram.DiagramBuilder;
import org.ldfi.solver.diagram.SetLabel;
import org.ldfi.solver.inferred.proto.FailingSets;

class ModelSearchTest {
    /** The result lists a set once, even if it fails several requests. */
    @Test
    void theBoundOnAResultIsAtMostItsSizeAndOverHalfOfIt() {
        Random random = new Random(1);
        DiagramBuilder diagram = new DiagramBuilder();
        FailingSets.Builder result = FailingSets.newBuilder();
        for (int index = 0; index < 500; index++) {
            FaultSet faults = FaultSet.parse(List.of("crash:a." + index, "crash:b." + random.nextInt(200)));
            for (long requests : new long[] {1, 2}) {
                diagram.addSet(new SetLabel(1, BitSet.valueOf(new long[] {requests}), "finding", false), faults);
            }
            result.addEntriesBuilder().addAllFaultIds(faults.getIds());
        }
        double byteCount = result.build().getSerializedSize();

        assertThat(ModelSearch.computeMinResultBytes(diagram.build())).isBetween(byteCount / 2, byteCount);
    }
}
