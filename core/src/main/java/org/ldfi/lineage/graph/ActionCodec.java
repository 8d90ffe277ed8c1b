package org.ldfi.lineage.graph;

import java.util.List;
import java.util.Optional;
import org.ldfi.lineage.graph.proto.ActionMessage;
import org.ldfi.lineage.graph.proto.AttributeTestMessage;
import org.ldfi.lineage.graph.proto.ChildMessage;
import org.ldfi.lineage.graph.proto.DestinationMessage;
import org.ldfi.lineage.graph.proto.RaceMessage;
import org.ldfi.model.Destination;
import org.ldfi.model.SpanKind;

/** Converts actions to and from their stored form. */
public final class ActionCodec {
    private ActionCodec() {}

    /** Returns the stored form, whose key is a hash of its content. */
    static ActionMessage encodeAction(Action action) {
        ActionMessage.Builder message = ActionMessage.newBuilder();
        if (action instanceof Action.Stage stage) {
            message.setStage(encodeStage(stage));
        } else if (action instanceof Action.Prefix prefix) {
            message.getPrefixBuilder()
                    .setRuleKey(prefix.ruleKey())
                    .setStateKey(prefix.stateKey())
                    .setHorizonMs(prefix.horizonMs())
                    .setStage(encodeStage(prefix.stage()));
        } else if (action instanceof Action.End end) {
            message.getEndBuilder().setResult(end.result()).setTailMs(end.tailMs());
        } else if (action instanceof Action.Race race) {
            message.setRace(encodeRace(race.kind()));
        } else {
            message.setSelectByContext(true);
        }
        return message.setKey(ActionKeys.computeKey(action)).build();
    }

    static Action decodeAction(ActionMessage message) {
        return switch (message.getKindCase()) {
            case STAGE -> decodeStage(message.getStage());
            case PREFIX ->
                new Action.Prefix(
                        message.getPrefix().getRuleKey(),
                        message.getPrefix().getStateKey(),
                        message.getPrefix().getHorizonMs(),
                        decodeStage(message.getPrefix().getStage()));
            case END ->
                new Action.End(message.getEnd().getResult(), message.getEnd().getTailMs());
            case RACE -> new Action.Race(decodeRace(message.getRace()));
            case SELECT_BY_CONTEXT -> new Action.SelectByContext();
            case KIND_NOT_SET -> throw new IllegalArgumentException("action " + message.getKey() + " has no kind");
        };
    }

    public static AttributeTestMessage encodeTest(SpanKind.AttributeTest test) {
        return AttributeTestMessage.newBuilder()
                .setKey(test.key())
                .addAllValues(test.values())
                .build();
    }

    public static SpanKind.AttributeTest decodeTest(AttributeTestMessage message) {
        return new SpanKind.AttributeTest(message.getKey(), List.copyOf(message.getValuesList()));
    }

    /** Returns nothing for {@link Destination#NONE}. */
    static Optional<DestinationMessage> encodeDestination(Destination destination) {
        if (destination.equals(Destination.NONE)) {
            return Optional.empty();
        }
        DestinationMessage.Builder message =
                DestinationMessage.newBuilder().setServiceDelayMs(destination.serviceDelayMs());
        Optional.ofNullable(destination.zone()).ifPresent(message::setZone);
        Optional.ofNullable(destination.host()).ifPresent(message::setHost);
        return Optional.of(message.build());
    }

    static Destination decodeDestination(DestinationMessage message) {
        return message.equals(DestinationMessage.getDefaultInstance())
                ? Destination.NONE
                : new Destination(
                        message.hasZone() ? message.getZone() : null,
                        message.hasHost() ? message.getHost() : null,
                        message.getServiceDelayMs());
    }

    private static ActionMessage.Stage encodeStage(Action.Stage stage) {
        ActionMessage.Stage.Builder builder = ActionMessage.Stage.newBuilder().setNumber(stage.number());
        Optional.ofNullable(stage.timing())
                .ifPresent(timing -> builder.setPastKey(timing.pastKey()).setPreviousEndMs(timing.previousEndMs()));
        stage.children().forEach(child -> builder.addChildren(encodeChild(child)));
        return builder.build();
    }

    private static Action.Stage decodeStage(ActionMessage.Stage message) {
        return new Action.Stage(
                message.getNumber(),
                decodeChildren(message.getChildrenList()),
                message.hasPastKey() ? new Action.Timing(message.getPastKey(), message.getPreviousEndMs()) : null);
    }

    private static RaceMessage encodeRace(SpanKind.Race race) {
        RaceMessage.Builder message =
                RaceMessage.newBuilder().addAllSuccesses(race.successes()).setMinSuccess(race.minSuccess());
        race.branches()
                .forEach(branch ->
                        message.addBranchesBuilder().setName(branch.name()).setOffsetMs(branch.offsetMs()));
        Optional.ofNullable(race.failureResult()).ifPresent(message::setFailureResult);
        return message.build();
    }

    private static SpanKind.Race decodeRace(RaceMessage message) {
        return new SpanKind.Race(
                message.getBranchesList().stream()
                        .map(branch -> new SpanKind.Race.Branch(branch.getName(), branch.getOffsetMs()))
                        .toList(),
                List.copyOf(message.getSuccessesList()),
                message.getMinSuccess(),
                message.hasFailureResult() ? message.getFailureResult() : null);
    }

    private static ChildMessage encodeChild(ChildSpec child) {
        ChildMessage.Builder message =
                ChildMessage.newBuilder().setName(child.name()).setOffsetMs(child.offsetMs());
        Optional.ofNullable(child.group()).ifPresent(message::setGroup);
        child.operands().forEach(operand -> message.addOperands(encodeChild(operand)));
        SpanKind kind = child.kind();
        if (kind instanceof SpanKind.Internal internal) {
            ChildMessage.Internal.Builder builder = message.getInternalBuilder().setOpaque(internal.opaque());
            Optional.ofNullable(internal.input()).ifPresent(builder::setInput);
        } else if (kind instanceof SpanKind.Rpc rpc) {
            ChildMessage.Rpc.Builder builder = message.getRpcBuilder()
                    .setInstance(rpc.instance())
                    .setTimeoutMs(rpc.timeoutMs())
                    .setLatencyMs(rpc.latencyMs());
            Optional.ofNullable(rpc.input()).ifPresent(builder::setInput);
            Optional.ofNullable(rpc.endpoint()).ifPresent(builder::setEndpoint);
            Optional.ofNullable(rpc.payload()).ifPresent(builder::setPayload);
            encodeDestination(rpc.destination()).ifPresent(builder::setDestination);
        } else if (kind instanceof SpanKind.Deadline deadline) {
            message.setDeadlineMs(deadline.timeoutMs());
        } else if (kind instanceof SpanKind.Race race) {
            message.setRace(encodeRace(race));
        } else if (kind instanceof SpanKind.CounterAdd add) {
            message.setCounterAdd(add.key());
        } else if (kind instanceof SpanKind.CounterTest test) {
            message.getCounterTestBuilder()
                    .setKey(test.key())
                    .setAtLeast(test.atLeast())
                    .setFinal(test.isFinal());
        } else if (kind instanceof SpanKind.Bulkhead bulkhead) {
            message.getBulkheadBuilder().setKey(bulkhead.key()).setMaxConcurrentCalls(bulkhead.maxConcurrentCalls());
        } else if (kind instanceof SpanKind.RunTest test) {
            message.getRunTestBuilder()
                    .setMeasure(test.measure().name())
                    .addAllServices(test.services())
                    .setAtLeast(test.atLeast());
        } else {
            message.setAttributeTest(encodeTest((SpanKind.AttributeTest) kind));
        }
        return message.build();
    }

    /** A large graph has each name on thousands of paths, so the names are interned. */
    private static List<ChildSpec> decodeChildren(List<ChildMessage> messages) {
        return messages.stream()
                .map(message -> new ChildSpec(
                        message.getName().intern(),
                        message.getOffsetMs(),
                        message.hasGroup() ? message.getGroup().intern() : null,
                        decodeKind(message),
                        decodeChildren(message.getOperandsList())))
                .toList();
    }

    private static SpanKind decodeKind(ChildMessage message) {
        ChildMessage.Internal internal = message.getInternal();
        ChildMessage.Rpc rpc = message.getRpc();
        ChildMessage.CounterTest test = message.getCounterTest();
        return switch (message.getKindCase()) {
            case INTERNAL ->
                new SpanKind.Internal(internal.hasInput() ? internal.getInput() : null, internal.getOpaque());
            case RPC ->
                new SpanKind.Rpc(
                        rpc.getInstance().intern(),
                        rpc.getTimeoutMs(),
                        rpc.getLatencyMs(),
                        rpc.hasInput() ? rpc.getInput() : null,
                        rpc.hasEndpoint() ? rpc.getEndpoint().intern() : null,
                        decodeDestination(rpc.getDestination()),
                        rpc.hasPayload() ? rpc.getPayload().intern() : null);
            case DEADLINE_MS -> new SpanKind.Deadline(message.getDeadlineMs());
            case RACE -> decodeRace(message.getRace());
            case COUNTER_ADD -> new SpanKind.CounterAdd(message.getCounterAdd());
            case COUNTER_TEST -> new SpanKind.CounterTest(test.getKey(), test.getAtLeast(), test.getFinal());
            case BULKHEAD ->
                new SpanKind.Bulkhead(
                        message.getBulkhead().getKey(), message.getBulkhead().getMaxConcurrentCalls());
            case RUN_TEST ->
                new SpanKind.RunTest(
                        SpanKind.RunTest.Measure.valueOf(message.getRunTest().getMeasure()),
                        List.copyOf(message.getRunTest().getServicesList()),
                        message.getRunTest().getAtLeast());
            case ATTRIBUTE_TEST -> decodeTest(message.getAttributeTest());
            case KIND_NOT_SET -> throw new IllegalArgumentException("child " + message.getName() + " has no kind");
        };
    }
}
