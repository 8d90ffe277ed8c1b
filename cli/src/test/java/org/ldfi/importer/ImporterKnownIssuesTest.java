package org.ldfi.importer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.ldfi.ExpectedFailure;

class ImporterKnownIssuesTest {
    @Test
    @ExpectedFailure
    void grpcTargetsStayDifferentPeers() {
        assertThat(UrlPaths.removeCredentials("dns:///payment:50051"))
                .isNotEqualTo(UrlPaths.removeCredentials("dns:///shipping:50051"));
    }
}
