package org.ldfi.targets.services.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.targets.services.proxy.CommandNamesTest.formatResp;
import static org.ldfi.targets.services.proxy.Sockets.passText;

import java.net.Socket;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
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

    @Test
    void messageThatFaultsCauseIsAnAttemptAfterThoseOfTheRequestAndItsFaultNeedsNoCount() throws Exception {
        ProxyFixture.Instance cache = fixture.startInstance("cache.0", Protocol.TCP);
        sendTwice(cache, "PING", Map.of());
        Map<String, Integer> counts = Map.of(
                fixture.registry.getLatestExemptMessages().keySet().iterator().next(), 1);

        List<CallRecord> attempts = sendTwice(cache, "PING", new RunPlan(FaultSet.EMPTY, true, counts, counts));
        assertThat(attempts).hasSize(2).map(CallRecord::path).contains("cache.0.tcp.ping@1");
        String extraPath = attempts.stream()
                .map(CallRecord::path)
                .filter(path -> path.matches("cache.0.tcp.ping.extra-\\p{XDigit}{4}@1"))
                .findFirst()
                .orElseThrow();

        FaultSet faults = new FaultSet(List.of(new Fault(FaultKind.DROP_RESPONSE, extraPath)));
        fixture.beginRun(new RunPlan(faults, true));
        Socket caller = cache.connectCaller();
        Socket handler = cache.acceptCaller();
        passText(caller, handler, formatResp("SELECT", "1"));
        passText(handler, caller, "+OK\r\n");
        passText(caller, handler, formatResp("PING"));

        assertThat(fixture.run.getRecord().getCalls()).map(CallRecord::path).containsExactly(extraPath);
        assertThat(fixture.run.getRecord().getFiredFaults()).isEqualTo(faults);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void jobIsADeliveryWhetherOrNotItsConsumerWasWaiting(boolean isWaiting) throws Exception {
        String poll = formatResp("BRPOP", "jobs", "1");
        MessageContent content = MessageContent.ofValues("cache.0.tcp.brpop", poll);
        fixture.traffic.learnBackground(
                List.of(new IdleCommand(content, 0, Duration.ofSeconds(1).toNanos())));
        ProxyFixture.Instance cache = fixture.startInstance("cache.0", Protocol.TCP);
        Socket caller = cache.connectCaller();
        Socket handler = cache.acceptCaller();

        passText(caller, handler, isWaiting ? poll : "");
        fixture.beginRun(new RunPlan(FaultSet.EMPTY, true, Map.of(content.text(), 1)));
        passText(caller, handler, isWaiting ? "" : poll);
        passText(handler, caller, formatResp("jobs", fixture.run.getId()));
        passText(caller, handler, poll);

        assertThat(fixture.endRun().getCalls())
                .map(CallRecord::path)
                .containsExactlyInAnyOrder("cache.0.tcp.receive@1", "cache.0.tcp.brpop.polled@1");
    }

    @Test
    void polledNumberThatEachRunChangesIsAnAttempt() throws Exception {
        assertThat(BackgroundCommandTest.listAttempts(fixture, "GET orders=0", "GET orders=0, GET orders=1, INCR n"))
                .hasSize(1);
        Map<String, Integer> causedCounts = new HashMap<>();
        fixture.registry
                .getLatestExemptMessages()
                .forEach((text, messages) -> causedCounts.put(text, messages.count()));
        causedCounts.keySet().removeIf(text -> !text.contains(".receive "));
        assertThat(causedCounts.values()).containsExactly(1);
        ProxyFixture.Instance cache = fixture.startInstance("cache.0", Protocol.TCP);

        fixture.beginRun(new RunPlan(FaultSet.EMPTY, true, causedCounts));
        BackgroundCommandTest.passCommands(cache.connectCaller(), cache.acceptCaller(), "GET orders=1, GET orders=1");
        assertThat(fixture.run.getRecord().getCalls()).isEmpty();
        BackgroundCommandTest.passCommands(cache.connectCaller(), cache.acceptCaller(), "GET orders=2");

        assertThat(fixture.endRun().getCalls()).map(CallRecord::path).containsExactly("cache.0.tcp.receive.polled@1");
    }

    private List<CallRecord> sendTwice(ProxyFixture.Instance cache, String command, Map<String, Integer> causedCounts)
            throws Exception {
        return sendTwice(cache, command, new RunPlan(FaultSet.EMPTY, true, causedCounts));
    }

    private List<CallRecord> sendTwice(ProxyFixture.Instance cache, String command, RunPlan plan) throws Exception {
        fixture.beginRun(plan);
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
