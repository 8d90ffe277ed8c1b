package org.ldfi.targets.services.judge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.model.FaultSet;
import org.ldfi.model.ScopeLimit;
import org.ldfi.targets.services.FakeCampaignLog;
import org.ldfi.targets.services.config.ServicesFile;
import org.ldfi.targets.services.config.ServicesReader;
import org.ldfi.targets.services.history.Call;
import org.ldfi.targets.services.history.Observations;
import org.ldfi.targets.services.profile.CoverageGaps;
import org.ldfi.targets.services.profile.ProfileLog;
import org.ldfi.targets.services.proxy.Message;

class ScopeLimitsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            http | ''                        | GET | ''
            tcp  | ''                        | GET | background-messages
            tcp  | ''                        | ''  | background-messages opaque-messages
            http | 'expect: {command: sh x}' | GET | state-changes unkeyed-check
            """)
    void limitIsStatedOnlyWhereItApplies(
            String protocol, String settings, String command, String expectedKinds, @TempDir Path directory) {
        ServicesFile file = ServicesReader.parse(
                "version: 1\nservices: {front: {start: sh a}, store: {start: sh b, protocol: " + protocol
                        + "}}\nrequest: {service: front, path: /}\n" + settings,
                "services.yaml",
                directory);
        FakeCampaignLog log = new FakeCampaignLog();
        ProfileLog channel = new ProfileLog();
        channel.joinCampaign(log);
        Message message = new Message("", "", 0, List.of(), ByteString.copyFromUtf8(command), List.of(), false, 0);
        Call call = new Call(
                "store.x@1", "store.x", "store.0", "front.0", "ok", "ok", 0, 0, 0, "", "", 0, List.of(), message);

        new ScopeLimits(file, new CoverageGaps(channel, List.of()))
                .addBaseline(List.of(Observations.createRun(true, FaultSet.EMPTY, List.of(call))), false);

        assertThat(String.join(
                        " ", log.limits.stream().map(ScopeLimit::kind).sorted().toList()))
                .isEqualTo(expectedKinds);
    }
}
