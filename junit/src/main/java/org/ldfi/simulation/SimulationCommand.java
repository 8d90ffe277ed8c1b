package org.ldfi.simulation;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.targets.external.EvidenceWriter;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Serves a {@link Simulation} as a target command. */
public final class SimulationCommand {
    private SimulationCommand() {}

    private record ExperimentLine(long id, long seed, Map<String, String> request, List<String> faults) {}

    /** The arguments are a class, its method with one {@link Simulation} parameter, and optionally the version of the code. */
    public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
        if (arguments.length < 2 || arguments.length > 3) {
            throw new IllegalArgumentException(
                    "expected the arguments CLASS METHOD [VERSION], but got " + List.of(arguments));
        }
        // Surefire and Gradle enable the assert statement too.
        SimulationCommand.class.getClassLoader().setDefaultAssertionStatus(true);
        PrintStream answers = new PrintStream(System.out, false, StandardCharsets.UTF_8);
        // What the handlers print must not enter the protocol.
        System.setOut(System.err);
        Instrumenter.installTransformer();
        serveExperiments(
                loadTarget(arguments[0], arguments[1]),
                arguments.length == 3 ? arguments[2] : null,
                new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)),
                answers);
    }

    static SimulationTarget loadTarget(String className, String methodName) throws ReflectiveOperationException {
        Constructor<?> constructor = Class.forName(className).getDeclaredConstructor();
        Method method = constructor.getDeclaringClass().getDeclaredMethod(methodName, Simulation.class);
        constructor.setAccessible(true);
        method.setAccessible(true);
        Object instance = constructor.newInstance();
        return new SimulationTarget(
                simulation -> {
                    try {
                        method.invoke(instance, simulation);
                    } catch (ReflectiveOperationException e) {
                        throw new IllegalStateException(method + " has failed", e);
                    }
                },
                VirtualClock.createFixedClock());
    }

    static void serveExperiments(
            SimulationTarget target, @Nullable String version, BufferedReader experiments, PrintStream answers)
            throws IOException {
        JsonMapper mapper = JsonMapper.shared();
        for (String text = experiments.readLine(); text != null; text = experiments.readLine()) {
            ExperimentLine line = mapper.readValue(text, ExperimentLine.class);
            Experiment experiment =
                    new Experiment(line.seed(), new Request(line.request()), FaultSet.parse(line.faults()));
            ObjectNode answer = mapper.createObjectNode();
            Evidence evidence = target.runTwice(experiment, (assertedCounters, incrementedCounters) -> {
                        assertedCounters.forEach(answer.putArray("asserted_counters")::add);
                        incrementedCounters.forEach(answer.putArray("incremented_counters")::add);
                    })
                    .evidence();
            answer.setAll((ObjectNode)
                    mapper.readTree(EvidenceWriter.toJson(line.id(), evidence.withDefaults(version, null))));
            SimulationTarget.FAULT_KINDS.forEach(
                    kind -> answer.withArrayProperty("fault_kinds").add(kind.getLabel()));
            answers.print(answer + "\n");
            answers.flush();
        }
    }
}
