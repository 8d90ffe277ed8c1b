package org.ldfi.targets.services.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.targets.services.proxy.ProxyFixture.formatRequest;
import static org.ldfi.targets.services.proxy.Sockets.writeText;

import java.io.IOException;
import java.net.Socket;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.ExpectedFailure;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StandingCallsTest {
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

    @Test
    @ExpectedFailure
    void valueWithoutADigitIsACursor() {
        assertThat(StandingCalls.differsOnlyInCursor("store.get.events.since=", "store.get.events.since=kqzx"))
                .isTrue();
    }

    @Test
    void longPollThatReopensWithAnotherCursorNeedsNoTraceContext() throws IOException {
        ProxyFixture.Instance store = beginRun();
        Socket caller = store.connectCaller();
        Socket handler = store.acceptCaller();

        for (String target : new String[] {"/events?since=0", "/events?since=17", "/events?since=18"}) {
            writeText(caller, formatRequest(target, Map.of()));
            Sockets.readHead(handler);
            Sockets.passText(handler, caller, ProxyFixture.OK);
        }

        assertThat(fixture.run.getRecord().getUntracedCalls()).isEmpty();
        assertThat(fixture.proxies.pollUntracedCalls()).isEmpty();
    }

    @Test
    void similarCallBesideTheOpenLongPollIsUntraced() throws IOException {
        ProxyFixture.Instance store = beginRun();

        for (String target : new String[] {"/events?since=0", "/events?since=17"}) {
            writeText(store.connectCaller(), formatRequest(target, Map.of()));
            Sockets.readHead(store.acceptCaller());
        }

        assertThat(fixture.run.getRecord().getUntracedCalls()).containsExactly("store.events?since=17");
    }

    private ProxyFixture.Instance beginRun() throws IOException {
        ProxyFixture.Instance store = fixture.startInstance("store.0", Protocol.HTTP);
        fixture.traffic.markStanding("store.events?since=0");
        fixture.beginRun();
        return store;
    }
}
