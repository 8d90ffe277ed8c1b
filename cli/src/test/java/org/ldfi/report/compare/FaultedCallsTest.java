package org.ldfi.report.compare;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.ldfi.model.Request;

class FaultedCallsTest {
    private static final String CART_KEY = "get (key with the digest ghij)";
    private static final String PRICE_KEY = "get (key with the digest klmn)";

    @Test
    void keyDigestIsComparedOnlyWithAPinThatHasOne() {
        FaultedCalls tonight = createCalls("get cart:_", CART_KEY);

        assertThat(tonight.findNewCall(createCalls("get cart:_"), true)).isEmpty();
        assertThat(tonight.findNewCall(createCalls("get cart:_", CART_KEY), true))
                .isEmpty();
        assertThat(tonight.findNewCall(createCalls("get cart:_", PRICE_KEY), true))
                .hasValue("it now also fails under a fault in '" + CART_KEY + "'");
    }

    /** The two keys may be those of two users, who have swapped their roles in another request. */
    @Test
    void keyDigestIsComparedOnlyWithinOneRequest() {
        FaultedCalls tonight = createCalls(CART_KEY);
        FaultedCalls pinned = new FaultedCalls(createCalls(PRICE_KEY).faulted(), tonight.faulted(), List.of());

        assertThat(tonight.findNewCall(pinned, false)).isEmpty();
        assertThat(tonight.findNewCall(pinned, true)).isPresent();
    }

    private static FaultedCalls createCalls(String... statements) {
        return new FaultedCalls(
                Stream.of(statements)
                        .map(text -> FaultedCalls.Call.of("cache.0.tcp.get@1", text, Request.EMPTY))
                        .toList(),
                List.of(),
                List.of());
    }
}
