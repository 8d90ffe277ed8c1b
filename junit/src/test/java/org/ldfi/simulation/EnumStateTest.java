package org.ldfi.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;

/** A handler can reach a constant of an enum without reading its static field. */
class EnumStateTest {
    private enum Ledger {
        INSTANCE;

        private int entryCount;

        int addEntry() {
            return entryCount++;
        }
    }

    private enum Tier {
        GOLD("gold");

        private final String label;

        Tier(String label) {
            this.label = label;
        }

        String getLabel() {
            return label;
        }
    }

    @Test
    void mutableConstantIsNotPredicted() {
        List<Handler> handlers = List.of(
                context -> String.valueOf(Ledger.valueOf("INSTANCE").entryCount++),
                context -> String.valueOf(Ledger.values()[0].entryCount++),
                context -> String.valueOf(Ledger.class.getEnumConstants()[0].entryCount++),
                context -> String.valueOf(EnumSet.allOf(Ledger.class).iterator().next().entryCount++),
                context -> String.valueOf(
                        ((Ledger) Ledger.class.getField("INSTANCE").get(null)).addEntry()));

        assertThat(handlers).noneMatch(EnumStateTest::isPredicted);
    }

    @Test
    void immutableConstantIsPredicted() {
        assertThat(isPredicted(context -> Tier.valueOf("GOLD").getLabel() + Tier.values().length))
                .isTrue();
    }

    private static boolean isPredicted(Handler handler) {
        return new SimulationTarget(simulation -> {
                    Ledger.INSTANCE.entryCount = 0;
                    simulation.addService("service", 1, handler).setClient(context -> context.call("service", 100));
                })
                .run(new Experiment(1, Request.EMPTY, FaultSet.EMPTY))
                .structured();
    }
}
