package org.ldfi.solver.inferred.learn;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ldfi.model.Stub;
import org.ldfi.solver.inferred.fit.HandlerFitter;
import org.ldfi.solver.inferred.fit.Row;
import org.ldfi.solver.inferred.model.Decision;
import org.ldfi.solver.inferred.model.HandlerModel;
import org.ldfi.solver.inferred.model.Node;
import org.ldfi.solver.inferred.model.Trace;

/**
 * Gives one model to siblings: the inputs of a service under which it has behaved alike. Separate fits would express equal
 * behaviour by different rules, and the search of the model would repeat its work for each. Every sibling is still tested on
 * all of its own combinations.
 */
final class SiblingModels implements Stage {
    /** A handler that has contradicted its model more often than this keeps a model of its own. */
    private static final int MAX_CORRECTION_COUNT = 10;

    private final Knowledge knowledge;
    private final Map<HandlerRecord, Member> members = new LinkedHashMap<>();

    /** {@code assignedModel} is the handler's model as this class last set it, so any other comes from a new fit. */
    private record Member(HandlerModel ownModel, HandlerModel assignedModel, List<HandlerRecord> group) {}

    SiblingModels(Knowledge knowledge) {
        this.knowledge = knowledge;
    }

    /** Returns {@code record} and its siblings, in the order of their discovery. */
    List<HandlerRecord> getGroup(HandlerRecord record) {
        Member member = members.get(record);
        return member == null || member.group().isEmpty() ? List.of(record) : member.group();
    }

    /** Returns the first handler of each group. */
    List<HandlerRecord> listLeaders() {
        return knowledge.listRecords().stream()
                .filter(record -> getGroup(record).get(0).equals(record))
                .toList();
    }

    @Override
    public void planQueries(Round round) {
        Set<String> changedLabels = new HashSet<>();
        for (HandlerRecord record : knowledge.listRecords()) {
            HandlerModel model = record.handler.getModel();
            if (!members.containsKey(record)
                    || !getMember(record).assignedModel().equals(model)) {
                members.put(record, new Member(model, model, List.of()));
                changedLabels.add(record.handler.getLabel());
            }
        }
        List<List<HandlerRecord>> groups = listGroups(changedLabels).stream()
                .filter(group -> group.stream()
                        .anyMatch(record -> !getMember(record).group().equals(group)))
                .toList();
        List<HandlerModel> models = groups.parallelStream().map(this::fitGroup).toList();
        for (int index = 0; index < groups.size(); index++) {
            for (HandlerRecord record : groups.get(index)) {
                assignModel(record, models.get(index), groups.get(index));
            }
        }
    }

    private void assignModel(HandlerRecord record, HandlerModel shared, List<HandlerRecord> group) {
        HandlerModel model = group.size() == 1
                ? shared
                : shared.replaceInputs(callName -> Objects.requireNonNull(record.calleesByCall.get(callName))
                        .iterator()
                        .next()
                        .handler
                        .getInput());
        // A new instance would make the tests of an unchanged model run again.
        if (!model.hasEqualRules(record.handler.getModel())) {
            record.handler.setModel(model);
            knowledge.invalidateDigests();
        }
        members.put(record, new Member(getMember(record).ownModel(), record.handler.getModel(), group));
    }

    private List<List<HandlerRecord>> listGroups(Set<String> labels) {
        Map<Object, List<List<HandlerRecord>>> groupsByKey = new LinkedHashMap<>();
        for (HandlerRecord record : knowledge.listRecords()) {
            if (labels.contains(record.handler.getLabel())) {
                List<List<HandlerRecord>> groups =
                        groupsByKey.computeIfAbsent(createKey(record), key -> new ArrayList<>());
                groups.stream()
                        .filter(group -> group.stream().allMatch(other -> agreesOnRows(record, other)))
                        .findFirst()
                        .ifPresentOrElse(
                                group -> group.add(record), () -> groups.add(new ArrayList<>(List.of(record))));
            }
        }
        return groupsByKey.values().stream().flatMap(List::stream).toList();
    }

    /** Siblings have equal accesses, attempts and delays. */
    private Object createKey(HandlerRecord record) {
        if (record.correctionCount > MAX_CORRECTION_COUNT
                || record.calleesByCall.isEmpty()
                || record.calleesByCall.values().stream().anyMatch(callees -> callees.size() > 1)) {
            return record;
        }
        HandlerModel model = getMember(record).ownModel();
        return List.of(
                record.handler.getLabel(),
                model.getAccesses().stream()
                        .map(access -> List.of(access.name(), access.operation()))
                        .collect(Collectors.toSet()),
                collectDelays(model.getResult()),
                model.getSteps().stream()
                        .map(step -> List.of(
                                step.name(), step.timeoutMs(), step.latencyMs(), collectDelays(step.decision())))
                        .collect(Collectors.toSet()),
                model.getNodes().stream()
                        .flatMap(node -> node instanceof Node.Deadline deadline
                                ? Stream.of(deadline.timeoutMs())
                                : Stream.empty())
                        .toList());
    }

    private static Set<Long> collectDelays(Decision decision) {
        return decision.streamActions().map(Decision.Action::delayMs).collect(Collectors.toSet());
    }

    private static boolean agreesOnRows(HandlerRecord left, HandlerRecord right) {
        return left.rows.entrySet().stream().allMatch(entry -> {
            Trace trace = entry.getValue().trace();
            Row other = right.rows.get(entry.getKey());
            return other == null
                    || trace.withoutInputs().matchesTrace(other.trace().withoutInputs());
        });
    }

    private HandlerModel fitGroup(List<HandlerRecord> group) {
        HandlerRecord first = group.get(0);
        if (group.size() == 1) {
            return getMember(first).ownModel();
        }
        Set<Map<String, Stub>> seenStubs = new HashSet<>();
        List<Row> rows = group.stream()
                .flatMap(record -> record.rows.values().stream())
                .filter(row -> seenStubs.add(row.invocation().stubs()))
                .map(row -> row.withTrace(row.trace().withoutInputs()))
                .toList();
        return new HandlerFitter(rows).fitModel();
    }

    private Member getMember(HandlerRecord record) {
        return Objects.requireNonNull(members.get(record));
    }
}
