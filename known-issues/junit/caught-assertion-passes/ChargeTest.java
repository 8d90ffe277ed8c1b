import static org.junit.jupiter.api.Assertions.*;
import static org.mockito.Mockito.*;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.ldfi.junit.LdfiTest;
import org.ldfi.simulation.*;

/** A lost response makes the client charge twice. */
class ChargeTest {
    @LdfiTest(maxFaults = 1)
    void verifiesDirectly(Simulation simulation) {
        Runnable charge = mock(Runnable.class);
        defineBilling(simulation, charge, () -> verify(charge, atMostOnce()).run());
    }

    @LdfiTest(maxFaults = 1)
    void verifiesInStage(Simulation simulation) {
        Runnable charge = mock(Runnable.class);
        defineBilling(simulation, charge, () -> runStage(() -> verify(charge, atMostOnce()).run()));
    }

    @LdfiTest(maxFaults = 1)
    void verifiesCorrectCodeInStage(Simulation simulation) {
        Runnable charge = mock(Runnable.class);
        defineBilling(simulation, charge, () -> runStage(() -> verify(charge, atMost(2)).run()));
    }

    @LdfiTest(maxFaults = 1)
    void assertsInStage(Simulation simulation) {
        AtomicInteger chargeCount = new AtomicInteger();
        defineBilling(simulation, chargeCount::incrementAndGet, () -> runStage(() -> assertEquals(1, chargeCount.get())));
    }

    @LdfiTest(maxFaults = 1)
    void assertsInStageUnderAssertDoesNotThrow(Simulation simulation) {
        AtomicInteger chargeCount = new AtomicInteger();
        defineBilling(simulation, chargeCount::incrementAndGet,
                () -> assertDoesNotThrow(() -> runStage(() -> assertEquals(1, chargeCount.get()))));
    }

    private static void runStage(Runnable listener) {
        CompletableFuture.completedFuture("ok").thenRun(listener).exceptionally(error -> null).join();
    }

    private static void defineBilling(Simulation simulation, Runnable charge, Runnable listener) {
        simulation.addService("billing", 2, context -> {
            charge.run();
            listener.run();
            return "ok";
        });
        simulation.setClient(context -> {
            try {
                return context.call("billing", 100);
            } catch (CallFailedException e) {
                return context.call("billing", 100);
            }
        });
    }
}
