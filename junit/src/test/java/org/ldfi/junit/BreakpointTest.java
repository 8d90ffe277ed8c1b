package org.ldfi.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.Connector;
import com.sun.jdi.connect.LaunchingConnector;
import com.sun.jdi.event.BreakpointEvent;
import com.sun.jdi.event.ClassPrepareEvent;
import com.sun.jdi.event.Event;
import com.sun.jdi.event.EventSet;
import com.sun.jdi.event.VMDisconnectEvent;
import com.sun.jdi.request.ClassPrepareRequest;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.ldfi.simulation.CallContext;
import org.ldfi.simulation.Simulation;

class BreakpointTest {
    private static final String CASE_CLASS = "org.ldfi.junit.BreakpointTest$Case";

    @Test
    @Timeout(300)
    void replayStopsAtABreakpointInAnInstrumentedClass() throws Exception {
        LaunchingConnector connector = Bootstrap.virtualMachineManager().defaultConnector();
        Map<String, Connector.Argument> arguments = connector.defaultArguments();
        arguments.get("options").setValue("-Xmx256m -cp \"" + System.getProperty("java.class.path") + "\"");
        arguments.get("main").setValue(Main.class.getName());
        VirtualMachine machine = connector.launch(arguments);
        try {
            ClassPrepareRequest request = machine.eventRequestManager().createClassPrepareRequest();
            request.addClassFilter(CASE_CLASS);
            request.enable();

            assertThat(awaitStop(machine)).isInstanceOf(BreakpointEvent.class);
        } finally {
            machine.process().destroyForcibly();
        }
    }

    private static Event awaitStop(VirtualMachine machine) throws InterruptedException {
        while (true) {
            EventSet events = machine.eventQueue().remove();
            for (Event event : events) {
                if (event instanceof ClassPrepareEvent prepared) {
                    machine.eventRequestManager()
                            .createBreakpointRequest(prepared.referenceType()
                                    .methodsByName("callStore")
                                    .get(0)
                                    .location())
                            .enable();
                } else if (event instanceof BreakpointEvent || event instanceof VMDisconnectEvent) {
                    return event;
                }
            }
            events.resume();
        }
    }

    static final class Main {
        public static void main(String[] arguments) {
            LauncherFactory.create()
                    .execute(LauncherDiscoveryRequestBuilder.request()
                            .selectors(selectClass(CASE_CLASS))
                            .build());
        }
    }

    static class Case {
        @LdfiTest(replay = "crash:store.0")
        void defineShop(Simulation simulation) {
            simulation.addService("store", 1, context -> "ok").setClient(Case::callStore);
        }

        private static String callStore(CallContext context) throws InterruptedException {
            Thread.sleep(1);
            return context.call("store", 10);
        }
    }
}
