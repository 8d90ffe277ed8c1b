package org.ldfi.targets.http.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.targets.http.proxy.CommandNamesTest.formatResp;
import static org.ldfi.targets.http.proxy.Sockets.passText;

import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.model.FaultSet;

/** A ping, a session setting or a poll is an attempt as often as the request is known to cause it. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ExemptMessagesTest {
    @RegisterExtension
    final ProxyFixture fixture = new ProxyFixture();

    @ParameterizedTest
    @CsvSource({"PING, ping@1", "SELECT 1, setup@1", "GET flags, get.polled@1", "SET stock 500, set.polled@1"})
    void messageThatTheRequestCausesIsAnAttempt(String command, String expectedName) throws Exception {
        long secondNanos = Duration.ofSeconds(1).toNanos();
        fixture.traffic.learnBackground(List.of(
                new IdleCommand(MessageContent.ofValues("cache.0.tcp.get", formatResp("GET", "flags")), 0, secondNanos),
                new IdleCommand(MessageContent.ofValues("cache.0.tcp.set", formatResp("SET", "stock", "1")), 0, 0),
                new IdleCommand(
                        MessageContent.ofValues("cache.0.tcp.set", formatResp("SET", "stock", "2")),
                        secondNanos,
                        secondNanos)));
        ProxyFixture.Instance cache = fixture.startInstance("cache.0", Protocol.TCP);
        assertThat(sendTwice(cache, command, Map.of())).isEmpty();
        Map<String, ExemptMessages> messagesByText = fixture.registry.getLatestExemptMessages();
        assertThat(messagesByText.values()).map(ExemptMessages::count).containsExactly(2);

        List<CallRecord> attempts = sendTwice(
                cache, command, Map.of(messagesByText.keySet().iterator().next(), 1));

        assertThat(attempts).map(CallRecord::path).containsExactly("cache.0.tcp." + expectedName);
    }

    private List<CallRecord> sendTwice(ProxyFixture.Instance cache, String command, Map<String, Integer> causedCounts)
            throws Exception {
        fixture.beginRun(new RunPlan(FaultSet.EMPTY, true, causedCounts));
        Socket caller = cache.connectCaller();
        Socket handler = cache.acceptCaller();
        for (int index = 0; index < 2; index++) {
            passText(caller, handler, formatResp(command.split(" ")));
            passText(handler, caller, "+OK\r\n");
        }
        // No idle system has shown the replies.
        return fixture.endRun().getCalls().stream()
                .filter(call -> !call.callName().endsWith(".receive"))
                .toList();
    }
}
