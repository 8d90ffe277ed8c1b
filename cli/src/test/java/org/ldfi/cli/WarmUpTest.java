package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import org.junit.jupiter.api.Test;
import org.ldfi.solver.Search;

/** The warm-up hides its failures, so only these tests show that it still reaches the code that it should load. */
class WarmUpTest {
    @Test
    void searchOfTheStarterMeshCompletes() {
        Search search = WarmUp.searchStarterMesh();

        assertThat(search.getStatus()).isEqualTo(Search.Status.COMPLETE);
        assertThat(search.getFindings()).isNotEmpty();
    }

    @Test
    void documentsHaveReadersAndWriters() {
        assertThatNoException().isThrownBy(WarmUp::prepareDocuments);
    }
}
