package org.ldfi.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class MachineIdTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void theIdIsStableAndEndsWithTheBootId() throws IOException {
        assertThat(WorkerNode.findMachineId()).matches(".*/[0-9a-f-]{36}").isEqualTo(WorkerNode.findMachineId());
    }
}
