package org.ldfi.mesh.emulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.generator.HostileMeshGenerator;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TargetException;
import org.ldfi.model.TraceNode;

/** The emulator's traces separate into rules and routes, with the keys of journal/evidence-by-endpoint.md. */
class EndpointBehaviorTest {
    private static final int MESH_COUNT = 100;
    private static final int CHAIN_COUNT = 12;
    private static final int MAX_FAULT_COUNT = 5;

    @Test
    void rulesDependOnlyOnTheEndpointAndRoutesOnlyOnTheSeedAndInput() throws TargetException {
        assertThat(listContradictions(rpc -> List.of(rpc.endpoint(), rpc.timeoutMs(), rpc.latencyMs())))
                .isEmpty();
    }

    @Test
    void rulesOfAnEndpointContradictEachOtherIfTheyHoldInstances() throws TargetException {
        assertThat(listContradictions(SpanKind.Rpc::instance)).isNotEmpty();
    }

    private static List<String> listContradictions(Function<SpanKind.Rpc, Object> ruleFields) throws TargetException {
        List<String> contradictions = new ArrayList<>();
        for (int meshSeed = 0; meshSeed < MESH_COUNT; meshSeed++) {
            Mesh mesh = HostileMeshGenerator.generateMesh(meshSeed, false);
            FactTable table = new FactTable("mesh seed " + meshSeed, ruleFields, new HashMap<>(), contradictions);
            Emulator emulator = new Emulator(mesh);
            Random random = new Random(meshSeed);
            for (int chain = 0; chain < CHAIN_COUNT; chain++) {
                Request request =
                        mesh.requests().get(random.nextInt(mesh.requests().size()));
                runChain(emulator, new Experiment(chain % 3, request, FaultSet.EMPTY), table, random);
            }
        }
        return contradictions;
    }

    /** Runs {@code experiment}, and then again with a further fault that it reached. */
    private static void runChain(Emulator emulator, Experiment experiment, FactTable table, Random random)
            throws TargetException {
        TraceNode root = EvidenceChecker.checkEvidence(experiment, emulator.run(experiment))
                .getCompleteRoot();
        if (root == null) {
            return;
        }
        List<Fault> reachedFaults = new ArrayList<>();
        new Handler(table, reachedFaults, experiment.seed(), "", "").addRule(root, "");
        reachedFaults.removeIf(experiment.faults()::contains);
        if (experiment.faults().size() < MAX_FAULT_COUNT && !reachedFaults.isEmpty()) {
            FaultSet faults = experiment.faults().with(reachedFaults.get(random.nextInt(reachedFaults.size())));
            runChain(emulator, new Experiment(experiment.seed(), experiment.request(), faults), table, random);
        }
    }

    /** {@code ruleFields} selects the fields of an attempt that belong to its caller's rule. */
    private record FactTable(
            String label,
            Function<SpanKind.Rpc, Object> ruleFields,
            Map<Object, Object> facts,
            List<String> contradictions) {
        void addFact(Object key, Object value) {
            Object earlierValue = facts.putIfAbsent(key, value);
            if (earlierValue != null && !earlierValue.equals(value)) {
                contradictions.add(label + ": " + key + " gave " + earlierValue + " and " + value);
            }
        }
    }

    private record Handler(FactTable table, List<Fault> reachedFaults, long seed, String input, String pathPrefix) {
        void addRule(TraceNode span, String ruleKey) {
            List<String> history = new ArrayList<>(List.of(ruleKey));
            long stageStartMs = span.getStartMs();
            Map<Integer, List<TraceNode>> stages = span.getChildren().stream()
                    .collect(Collectors.groupingBy(TraceNode::getStage, TreeMap::new, Collectors.toList()));
            for (List<TraceNode> stage : stages.values()) {
                List<String> stateKey = List.copyOf(history);
                List<Object> action = new ArrayList<>();
                for (TraceNode child : stage) {
                    action.add(List.of(child.getName(), child.getStartMs() - stageStartMs, addChild(child, ruleKey)));
                    history.add(child.getResult());
                }
                table.addFact(stateKey, action);
                stageStartMs =
                        stage.stream().mapToLong(TraceNode::getEndMs).max().orElseThrow();
            }
            table.addFact(history, List.of(span.getResult(), span.getEndMs() - stageStartMs));
        }

        /** Adds the facts below {@code span}, and returns its fields in the rule {@code ruleKey}. */
        private Object addChild(TraceNode span, String ruleKey) {
            if (span.getKind() instanceof SpanKind.Rpc rpc) {
                addAttempt(span, rpc);
                return table.ruleFields().apply(rpc);
            }
            String nestedKey = ruleKey + "/" + span.getName();
            if (span.getKind() instanceof SpanKind.Internal internal) {
                addRule(span, nestedKey + ":" + internal.input());
            } else {
                span.getChildren().forEach(child -> addChild(child, nestedKey));
            }
            return span.getKind();
        }

        private void addAttempt(TraceNode span, SpanKind.Rpc rpc) {
            table.addFact(List.of(seed, input, span.getName()), List.of(rpc.instance(), rpc.input()));
            String path = pathPrefix + span.getName();
            reachedFaults.add(new Fault(FaultKind.CRASH, rpc.instance()));
            reachedFaults.add(new Fault(FaultKind.DROP_REQUEST, path));
            reachedFaults.add(new Fault(FaultKind.DROP_RESPONSE, path));
            Handler callee = new Handler(table, reachedFaults, seed, rpc.input(), path + "/");
            span.getChildren().forEach(handler -> callee.addRule(handler, rpc.endpoint()));
        }
    }
}
