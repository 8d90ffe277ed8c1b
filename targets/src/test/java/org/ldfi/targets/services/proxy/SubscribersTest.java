package org.ldfi.targets.services.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.targets.services.proxy.CommandNamesTest.formatResp;
import static org.ldfi.targets.services.proxy.Sockets.passText;

import io.netty.channel.embedded.EmbeddedChannel;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The equal messages of several subscribers differ in a header, from which racing calls get their names. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SubscribersTest {
    @RegisterExtension
    final ProxyFixture fixture = new ProxyFixture();

    @Test
    void publishedMessageNamesItsSubscriber() throws Exception {
        fixture.startInstance("worker.0", Protocol.HTTP);

        assertMessageNamesWorker();
    }

    @Test
    void publishedMessageNamesASubscriberWithoutAProxy() throws Exception {
        assertMessageNamesWorker();
    }

    private void assertMessageNamesWorker() throws Exception {
        fixture.startInstance("audit.0", Protocol.HTTP);
        ProxyFixture.Instance broker = fixture.startInstance("redis.0", Protocol.TCP);
        fixture.registry.setCallerLookup(new CallerLookup() {
            @Override
            public Boolean isCaller(String instance, int callerPort, int proxyPort) {
                return instance.equals("worker.0");
            }

            @Override
            public String findCaller(int callerPort, int proxyPort) {
                return "worker.0";
            }
        });
        Socket caller = broker.connectCaller();
        Socket session = broker.acceptCaller();
        passText(caller, session, formatResp("SUBSCRIBE", "orders"));
        passText(session, caller, formatResp("subscribe", "orders", "1"));
        // Lookups run in order, so this one awaits that of the subscriber.
        fixture.registry.getCallerCache().findCaller(new EmbeddedChannel()).join();
        fixture.beginRun();

        passText(session, caller, formatResp("message", "orders", "placed"));

        assertThat(fixture.endRun().getCalls())
                .map(call -> call.request().getHeader("subscriber"))
                .containsExactly("worker.0");
    }
}
