package org.ldfi.targets.services.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.ExpectedFailure;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.targets.services.proxy.Message;

class BaselineTest {
    private static final Request REQUEST = new Request(Map.of("user", "alice", "mode", "session"));

    @ParameterizedTest
    @CsvSource({"alice:cart, alice:cart, _:cart", "session:qwzx, session:mnvk, session"})
    void attributeIsMaskedIfTheBaselineHasTheSameTable(String baselineKey, String key, String expected) {
        assertThat(mapTable(baselineKey, key)).isEqualTo(expected);
    }

    @Test
    @ExpectedFailure
    void attributeIsMaskedInAKeyThatOnlyRunsWithFaultsUse() {
        assertThat(mapTable("alice:cart", "alice:fallback")).isEqualTo("_:fallback");
    }

    private static String mapTable(String baselineKey, String key) {
        Baseline baseline = Baseline.of(
                List.of(Observations.createRun(true, FaultSet.EMPTY, List.of(createCall(baselineKey, "ok")))));
        Call call = createCall(key, "timeout");
        return baseline.createTableMapper(Observations.createRun(false, FaultSet.EMPTY, List.of(call)), REQUEST)
                .apply(call);
    }

    private static Call createCall(String key, String result) {
        Message message =
                new Message("", "", 0, List.of(), ByteString.EMPTY, List.of(Map.entry("(table)", key)), false, 0);
        return new Call(
                "db.0.tcp.get@1", "db.0.tcp.get", "db.0", null, result, "ok", 0, 0, 0, " ", "", 0, List.of(), message);
    }
}
