package org.ldfi.targets.services.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.targets.services.proxy.ProxyFixture.formatRequest;
import static org.ldfi.targets.services.proxy.Sockets.writeText;

import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StandingCallsTest {
    private static final String FIRST_NAME = "store.get.events.since=";
    private static final String LATER_NAME = "store.get.events.since=kqzx";

    @RegisterExtension
    final ProxyFixture fixture = new ProxyFixture();

    @ParameterizedTest
    @CsvSource({
        "store.get.events.since=0, store.get.events.since=17, true",
        "store.get.events, store.get.events.since=17, true",
        "store.get.events.since=.wait=20, store.get.events.since=a7f-0.wait=20, true",
        "store.get.events.9, store.get.events.10, true",
        "store.get.flags.wait=20, store.get.flags.wait=0, false",
        "store.get.flags.wait=20, store.get.flags, false",
        "store.get.pods.watch=true, store.get.pods.watch=false, false",
        "store.get.items, store.get.items.17, false",
        "store.get.items.watch, store.get.items.17, false",
        "store1.get.events, store2.get.events, false"
    })
    void onlyAnAdvancedValueIsACursor(String firstName, String laterName, boolean isCursor) {
        assertThat(StandingCalls.differsOnlyInCursor(firstName, laterName)).isEqualTo(isCursor);
    }

    @ParameterizedTest
    @CsvSource({
        "/events?since=0 /events?since=17 /events?since=18",
        "/events?since= /events?since=kqzx /events?since=a7f /events?since=wmfp",
        "/events /events?since=kqzx /events?since=wmfp",
        "/v/events/start /v/events/kqzx /v/events/a7f"
    })
    void longPollThatReopensWithAnotherCursorNeedsNoTraceContext(String targets) throws IOException {
        sendPolls(targets);

        assertThat(fixture.run.getRecord().getUntracedCalls()).isEmpty();
        assertThat(fixture.proxies.pollUntracedCalls()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "/v/flags/wait, /v/flags/load",
        "/flags?action=wait, /flags?action=load",
        "/pods?watch=true, /pods?watch=false",
        "/v/items/watch, /v/items/17"
    })
    void callAfterWhichThePollReturnsToItsFirstValueIsUntraced(String poll, String call) throws IOException {
        sendPolls(String.join(" ", poll, call, poll, call));

        assertThat(fixture.run.getRecord().getUntracedCalls()).containsExactly(formatName(call));
    }

    @ParameterizedTest
    @CsvSource({"/events, /status", "/v/flags/wait, /v/items/load", "/flags?wait=20, /flags?wait=0"})
    void otherEndpointIsUntracedAtOnce(String poll, String call) throws IOException {
        sendPolls(poll + " " + call);

        assertThat(fixture.run.getRecord().getUntracedCalls()).containsExactly(formatName(call));
    }

    @Test
    void returnToTheFirstValueInvalidatesTheEarlierRuns() {
        List<String> changedNames = new ArrayList<>();
        TrafficProfile traffic = new TrafficProfile(changedNames::add);
        traffic.markStanding(FIRST_NAME);
        changedNames.clear();
        StandingCalls calls = new StandingCalls();

        calls.findStandingName(LATER_NAME, traffic, true);
        calls.findStandingName(FIRST_NAME, traffic, true);

        assertThat(changedNames).containsExactly(FIRST_NAME);
        assertThat(calls.findStandingName(LATER_NAME, traffic, false)).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"fault", "abort", "start"})
    void cursorMayStartAgain(String cause) {
        fixture.traffic.markStanding(FIRST_NAME);
        StandingCalls calls = new StandingCalls();
        calls.findStandingName(LATER_NAME, fixture.traffic, false);

        if (cause.equals("abort")) {
            calls.recordAbort(FIRST_NAME);
        } else if (cause.equals("start")) {
            calls.recordSystemStart();
        }
        calls.findStandingName(FIRST_NAME, fixture.traffic, cause.equals("fault"));

        assertThat(calls.findStandingName(LATER_NAME, fixture.traffic, false)).isEqualTo(FIRST_NAME);
    }

    @Test
    void similarCallBesideTheOpenLongPollIsUntraced() throws IOException {
        ProxyFixture.Instance store = beginRun("/events?since=0");

        for (String target : new String[] {"/events?since=0", "/events?since=17"}) {
            writeText(store.connectCaller(), formatRequest(target, Map.of()));
            Sockets.readHead(store.acceptCaller());
        }

        assertThat(fixture.run.getRecord().getUntracedCalls()).containsExactly("store.events?since=17");
    }

    /** Sends and answers each of {@code targets}, of which the first is a standing call. */
    private void sendPolls(String targets) throws IOException {
        ProxyFixture.Instance store = beginRun(targets.split(" ", 2)[0]);
        Socket caller = store.connectCaller();
        Socket handler = store.acceptCaller();
        for (String target : targets.split(" ", -1)) {
            writeText(caller, formatRequest(target, Map.of()));
            Sockets.readHead(handler);
            Sockets.passText(handler, caller, ProxyFixture.OK);
        }
    }

    private static String formatName(String target) {
        return "store" + target.replace('/', '.');
    }

    private ProxyFixture.Instance beginRun(String standingTarget) throws IOException {
        ProxyFixture.Instance store = fixture.startInstance("store.0", Protocol.HTTP);
        fixture.traffic.markStanding(formatName(standingTarget));
        fixture.beginRun();
        return store;
    }
}
