import java.time.*;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.ldfi.junit.LdfiTest;
import org.ldfi.simulation.*;

/** The timeout of one attempt exceeds the retry budget, so one lost message fails the request. */
class BudgetTest {
    private static final Clock OFFSET_CLOCK = Clock.offset(Clock.systemUTC(), Duration.ofHours(1));

    @LdfiTest(maxFaults = 1)
    void readsSystemClock(Simulation simulation) {
        defineClient(simulation, Clock.systemUTC()::millis);
    }

    @LdfiTest(maxFaults = 1)
    void readsStaticOffsetClock(Simulation simulation) {
        defineClient(simulation, OFFSET_CLOCK::millis);
    }

    @LdfiTest(maxFaults = 1)
    void readsTickClock(Simulation simulation) {
        defineClient(simulation, Clock.tickMillis(ZoneOffset.UTC)::millis);
    }

    @LdfiTest(maxFaults = 1)
    void readsDateReference(Simulation simulation) {
        Supplier<Date> dates = Date::new;
        defineClient(simulation, () -> dates.get().getTime());
    }

    @LdfiTest(maxFaults = 1)
    void readsGregorianCalendar(Simulation simulation) {
        defineClient(simulation, () -> new GregorianCalendar().getTimeInMillis());
    }

    private static void defineClient(Simulation simulation, LongSupplier timeMs) {
        simulation.addService("stock", 2, context -> "ok");
        simulation.setClient(context -> {
            long startMs = timeMs.getAsLong();
            try {
                return context.call("stock", 5000);
            } catch (CallFailedException e) {
                if (timeMs.getAsLong() - startMs > 3000) {
                    throw e;
                }
                return context.call("stock", 5000);
            }
        });
    }
}
