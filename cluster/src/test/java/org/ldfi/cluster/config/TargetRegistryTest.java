package org.ldfi.cluster.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.files.SyncedFiles;
import org.ldfi.targets.TargetSpec;

class TargetRegistryTest {
    private static final TargetSpec OLD_SPEC = new TargetSpec.Command("old", "/", 1_000);
    private static final TargetSpec NEW_SPEC = new TargetSpec.Command("new", "/", 1_000);

    private TargetRegistry registry;

    @BeforeEach
    void registerOldSpec(@TempDir Path root) throws IOException {
        registry = new TargetRegistry(new ClusterDirectory(root));
        registry.registerTarget("shop", OLD_SPEC);
    }

    @Test
    void registrationWithoutACopyOutlivesItsReplacement() throws IOException {
        SyncedFiles.deleteTree(registry.directory().getTargetsDirectory().resolve("versions"));

        registry.registerTarget("shop", NEW_SPEC);

        assertThat(registry.findSpec("shop", OLD_SPEC.computeDigest(), "")).contains(OLD_SPEC);
        assertThat(registry.findSpec("shop")).contains(NEW_SPEC);
    }

    @Test
    void commandInAnotherDirectoryNeverStandsForAnEarlierRegistration() throws IOException {
        TargetSpec moved = new TargetSpec.Command("old", "/release-2", 1_000);
        String digest = moved.computeDigest();
        String otherMachineId = TargetRegistry.computeRegistrationId(new TargetSpec.Command("old", "/other", 1_000));
        assertThat(registry.findSpec("shop", digest, otherMachineId)).contains(OLD_SPEC);

        registry.registerTarget("shop", moved);

        assertThat(registry.findSpec("shop", digest, TargetRegistry.computeRegistrationId(OLD_SPEC)))
                .contains(OLD_SPEC);
        assertThat(registry.findSpec("shop", digest, TargetRegistry.computeRegistrationId(moved)))
                .contains(moved);
        assertThat(registry.findSpec("shop", digest, otherMachineId)).isEmpty();
    }

    @Test
    void damagedRegistrationCanBeReplaced() throws IOException {
        Files.writeString(registry.directory().getTargetsDirectory().resolve("shop.json"), "{");

        registry.registerTarget("shop", NEW_SPEC);

        assertThat(registry.findSpec("shop")).contains(NEW_SPEC);
    }
}
