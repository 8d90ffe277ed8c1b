package org.ldfi.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;

/** The hooks for errors that the JDK throws leave other code unchanged. */
class ThrowHooksTest {
    @Test
    void methodOfTheProjectGetsItsOwnSuppliers() {
        Supplier<String> source = () -> "ok";

        assertThat(hasPassed(context -> {
                    assertThat(getOrThrow(source)).isSameAs(source);
                    return getFirstOrThrow(source, source);
                }))
                .isTrue();
    }

    @Test
    void assertionErrorCountsOnlyIfItCompletesItsFuture() {
        assertThat(hasPassed(context -> String.valueOf(
                        CompletableFuture.completedFuture("ok").completeExceptionally(new AssertionError()))))
                .isTrue();
        assertThat(hasPassed(context ->
                        String.valueOf(new CompletableFuture<String>().completeExceptionally(new AssertionError()))))
                .isFalse();
    }

    private static Object getOrThrow(Supplier<String> source) {
        return source;
    }

    @SafeVarargs
    private static String getFirstOrThrow(Supplier<String>... sources) {
        return sources[0].get();
    }

    private static Boolean hasPassed(Handler client) {
        return new SimulationTarget(simulation -> simulation.setClient(client))
                .run(new Experiment(1, Request.EMPTY, FaultSet.EMPTY))
                .passed();
    }
}
