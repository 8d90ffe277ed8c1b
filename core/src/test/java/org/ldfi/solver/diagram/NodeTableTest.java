package org.ldfi.solver.diagram;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.ldfi.model.LimitExceededException;

class NodeTableTest {
    @Test
    void aCountThatWouldOverflowExceedsALimit() {
        NodeTable nodes = new NodeTable();
        int node = nodes.internLeaf(List.of(new SetLabel(1, BitSet.valueOf(new long[] {1}), "finding", false)));
        for (int faultIndex = 62; faultIndex > 0; faultIndex--) {
            node = nodes.internNode(faultIndex, node, node);
        }
        int root = node;

        assertThat(nodes.countSets(root)).isEqualTo(1L << 62);
        assertThatThrownBy(() -> nodes.internNode(0, root, root)).isInstanceOf(LimitExceededException.class);
    }
}
