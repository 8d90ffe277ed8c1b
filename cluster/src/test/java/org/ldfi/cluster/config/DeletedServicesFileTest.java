package org.ldfi.cluster.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.targets.TargetSpec;

class DeletedServicesFileTest {
    @Test
    void registrationIsRefusedOnlyWhereItsFileOnceWas(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("services.yaml"), "version: 1");
        TargetRegistry registry = new TargetRegistry(new ClusterDirectory(directory.resolve("cluster")));
        TargetRegistry copy = new TargetRegistry(new ClusterDirectory(directory.resolve("client")));
        registry.registerTarget("shop", TargetSpec.HttpServices.read(file));
        Files.copy(
                registry.directory().getTargetsDirectory().resolve("shop.json"),
                Files.createDirectories(copy.directory().getTargetsDirectory()).resolve("shop.json"));
        assertThat(registry.findCurrentSpec("shop")).isPresent();

        Files.delete(file);

        assertThatThrownBy(() -> registry.findCurrentSpec("shop"))
                .hasMessageContainingAll("deleted", "register-target");
        assertThat(copy.findCurrentSpec("shop")).isPresent();
    }
}
