package org.ldfi.junit;

import io.github.resilience4j.circuitbreaker.CallNotPermittedException;
import io.github.resilience4j.circuitbreaker.CircuitBreaker;
import io.github.resilience4j.circuitbreaker.CircuitBreakerConfig;
import io.github.resilience4j.core.IntervalFunction;
import io.github.resilience4j.retry.Retry;
import io.github.resilience4j.retry.RetryConfig;
import java.util.List;

/** Production code on Resilience4j, which knows nothing of ldfi. */
final class PlaybackCode {
    private PlaybackCode() {}

    interface Rpc {
        String call(String service, int timeoutMs);
    }

    static Retry createRetry(int maxAttempts) {
        return Retry.of(
                "retry",
                RetryConfig.custom()
                        .maxAttempts(maxAttempts)
                        .intervalFunction(IntervalFunction.ofExponentialBackoff(10, 2))
                        .build());
    }

    static String startPlayback(Rpc rpc) {
        createRetry(4).executeSupplier(() -> rpc.call("license", 500));
        String result = "ok";
        for (String service : List.of("artwork", "ratings")) {
            try {
                createRetry(2).executeSupplier(() -> rpc.call(service, 50));
            } catch (RuntimeException e) {
                result = "degraded";
            }
        }
        return result;
    }

    static final class License {
        private final boolean handlesOpenBreaker;
        private final CircuitBreaker breaker = CircuitBreaker.of(
                "vault",
                CircuitBreakerConfig.custom()
                        .slidingWindowSize(5)
                        .minimumNumberOfCalls(5)
                        .build());

        License(boolean handlesOpenBreaker) {
            this.handlesOpenBreaker = handlesOpenBreaker;
        }

        String issueLicense(Rpc rpc) {
            try {
                return createRetry(3).executeSupplier(breaker.decorateSupplier(() -> rpc.call("vault", 50)));
            } catch (RuntimeException e) {
                if (e instanceof CallNotPermittedException && !handlesOpenBreaker) {
                    throw e;
                }
                return createRetry(2).executeSupplier(() -> rpc.call("standby", 50));
            }
        }
    }
}
