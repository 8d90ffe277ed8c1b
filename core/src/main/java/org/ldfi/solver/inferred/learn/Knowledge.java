package org.ldfi.solver.inferred.learn;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.SpanNames;
import org.ldfi.model.Invocation;
import org.ldfi.model.Request;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.inferred.fit.HandlerFitter;
import org.ldfi.solver.inferred.fit.Row;
import org.ldfi.solver.inferred.model.Access;
import org.ldfi.solver.inferred.model.Handler;
import org.ldfi.solver.inferred.model.Script;
import org.ldfi.solver.inferred.model.Site;
import org.ldfi.solver.inferred.model.SiteDigests;
import org.ldfi.solver.inferred.model.Trace;
import org.ldfi.solver.inferred.proto.Profile;

/** The handlers and call paths that the learner has seen of the target under one seed. Its stages share it. */
final class Knowledge {
    /** A probe has at most this many times the spans of the fault-free run, as a pack does, or {@link #MIN_PROBE_SPANS}. */
    private static final int PROBE_SPAN_FACTOR = 5;
    /** With fewer, a small target would pay for each experiment and get little from it. */
    private static final int MIN_PROBE_SPANS = 500;
    /** Five times the points of the largest supported mesh. More means that inputs or paths never repeat. */
    private static final int MAX_SITE_COUNT = 250_000;
    /** Finding the order of a handler's calls takes time that is cubic in their number. */
    private static final int MAX_CALL_COUNT = 500;

    /** Further rows can reveal the order of a handler's calls, but a fit that fails is also by far the slowest. */
    private static final int MAX_MISFIT_COUNT = 2;

    final SearchOptions options;
    /** The spans of the first fault-free run. */
    final int normalSpanCount;

    final List<Site> sites = new ArrayList<>();

    private final Set<String> stateKeys;
    private final Set<String> checkKeys;
    private final Map<String, HandlerRecord> records = new LinkedHashMap<>();
    private final Map<List<String>, Site> sitesByPathAndInput = new HashMap<>();
    private SiteDigests digests = new SiteDigests();

    Knowledge(SearchOptions options, Profile profile) {
        this.options = options;
        normalSpanCount = profile.getSpanCount();
        stateKeys = Set.copyOf(profile.getStateKeysList());
        checkKeys = Set.copyOf(profile.getCheckKeysList());
    }

    int getMaxProbeSpans() {
        return Math.max(MIN_PROBE_SPANS, PROBE_SPAN_FACTOR * normalSpanCount);
    }

    /** Returns a copy, because a stage may discover handlers while it iterates. */
    List<HandlerRecord> listRecords() {
        return List.copyOf(records.values());
    }

    HandlerRecord getRecord(Site site) {
        return Objects.requireNonNull(records.get(site.getHandler().getInput()));
    }

    SiteDigests getDigests() {
        return digests;
    }

    /** Must follow every change of a model, of its routing or of a final check. */
    void invalidateDigests() {
        digests = new SiteDigests();
    }

    Site addClient(Request request) {
        String input = "(client " + records.size() + ")";
        return addSite(internRecord(input, "the client"), "", request, null);
    }

    /** Returns the site that {@code attemptName} of {@code parent} reaches with {@code input}, and links it to its parent. */
    Site internChild(Site parent, String attemptName, String instance, String input) {
        String callName = Invocation.getCallName(attemptName);
        Site child = parent.findChild(callName, input);
        if (child == null) {
            String callPath = parent.getCallPath() + "/" + callName;
            Invocation.Callee caller = parent.getCallee();
            HandlerRecord callee = internRecord(input, SpanNames.getServiceName(instance));
            child = sitesByPathAndInput.computeIfAbsent(
                    List.of(callPath, input),
                    key -> addSite(
                            callee,
                            callPath,
                            parent.getRequest(),
                            new Invocation.Callee(
                                    caller == null ? attemptName : caller.path() + "/" + attemptName,
                                    instance,
                                    input)));
            parent.addChild(callName, child);
            invalidateDigests();
            if (sites.size() > MAX_SITE_COUNT
                    || Invocation.splitPath(Objects.requireNonNull(child.getCallee())
                                            .path())
                                    .size()
                            > TraceReader.MAX_DEPTH) {
                throw new ModelException("its calls nest deeper than " + TraceReader.MAX_DEPTH + ", or have over "
                        + MAX_SITE_COUNT + " paths");
            }
        }
        return child;
    }

    private HandlerRecord internRecord(String input, String label) {
        return records.computeIfAbsent(input, key -> new HandlerRecord(new Handler(input, label)));
    }

    private Site addSite(HandlerRecord record, String callPath, Request request, Invocation.@Nullable Callee callee) {
        Site site = new Site(record.handler, callPath, request, callee);
        record.sites.add(site);
        sites.add(site);
        return site;
    }

    /** Notes the calls, callees and results that an execution at {@code site} shows. */
    void discoverHandlers(Site site, Trace trace) {
        HandlerRecord record = getRecord(site);
        checkTrace(record, trace);
        if (record.handler.findNormalValue() == null) {
            record.handler.setNormalValue(trace.value());
        }
        record.values.add(trace.value());
        for (Trace.Attempt attempt : trace.attempts()) {
            if (attempt.input().isEmpty()) {
                throw new ModelException(record, "its attempt " + attempt.name() + " has no input");
            }
            Site child = internChild(site, attempt.name(), attempt.instance(), attempt.input());
            if (attempt.endpoint() != null) {
                child.getHandler().setEndpoint(attempt.endpoint());
            }
            record.calleesByCall
                    .computeIfAbsent(Invocation.getCallName(attempt.name()), key -> new LinkedHashSet<>())
                    .add(getRecord(child));
            Trace callee = attempt.callee();
            if (callee != null) {
                discoverHandlers(child, callee);
            }
        }
        if (record.calleesByCall.size() > MAX_CALL_COUNT) {
            throw new ModelException(record, "it makes more than " + MAX_CALL_COUNT + " different calls");
        }
    }

    /** Checks that an execution of {@code record} is complete, and uses only the counters that the target has declared. */
    void checkTrace(HandlerRecord record, Trace trace) {
        if (!trace.isComplete()) {
            throw new ModelException(record, "one of its traces lacks spans, or is malformed");
        }
        for (Trace.CounterAccess access : trace.accesses()) {
            String key = access.operation().key();
            boolean isFinal = access.operation().kind() == Access.Kind.FINAL_TEST;
            if (!(isFinal ? checkKeys : stateKeys).contains(key)) {
                throw new ModelException(
                        record,
                        "it uses the counter '" + key + "', which the promise '" + (isFinal ? "check" : "state")
                                + "' does not list");
            }
        }
    }

    /** Checks that the counter tests in {@code trace} had the results that {@code script} forces. */
    void checkForcedTests(Script script, Trace trace) {
        for (Trace.CounterAccess access : trace.accesses()) {
            if (access.operation().kind() != Access.Kind.ADDITION
                    && !access.value().equals(String.valueOf(script.isForcedTrue(access.name())))) {
                throw new ModelException(
                        getRecord(script.site()),
                        "its counter test " + access.name() + " ignores the true_tests of a probe");
            }
        }
    }

    /** Adds an isolated execution to the rows of its handler, unless a call that had no stub reached its callee. */
    boolean addRow(Script script, Trace trace) {
        HandlerRecord record = getRecord(script.site());
        discoverHandlers(script.site(), trace);
        checkForcedTests(script, trace);
        if (trace.accesses().stream().anyMatch(access -> access.operation().kind() == Access.Kind.FINAL_TEST)) {
            throw new ModelException(record, "it makes a final counter test outside the final check");
        }
        if (trace.attempts().stream().anyMatch(Trace.Attempt::isForwarded)) {
            return false;
        }
        Row earlier = record.rows.putIfAbsent(script.invocation().stubs(), new Row(script.invocation(), trace));
        if (earlier != null && !earlier.trace().matchesTrace(trace)) {
            throw new ModelException(record, "it behaved differently in two isolated runs with the same stubs");
        }
        record.needsFit |= earlier == null;
        return true;
    }

    void fitModels() {
        List<HandlerRecord> changed =
                records.values().stream().filter(record -> record.needsFit).toList();
        changed.parallelStream().forEach(record -> {
            record.handler.setModel(new HandlerFitter(List.copyOf(record.rows.values())).fitModel());
            record.needsFit = false;
            record.misfitCount = record.explainsRows() ? 0 : record.misfitCount + 1;
        });
        for (HandlerRecord record : changed) {
            if (record.misfitCount > MAX_MISFIT_COUNT) {
                throw ModelException.ofUnexplainedRuns(record);
            }
        }
        if (!changed.isEmpty()) {
            invalidateDigests();
        }
    }

    /** Returns about the number of spans of {@code script}. A whole run fills a probe, so that it counts as an experiment. */
    int estimateSpanCount(Script script) {
        return script.forcesTests()
                ? getRecord(script.site())
                        .estimateSpanCount(script.invocation().stubs().size())
                : getMaxProbeSpans();
    }

    /** Runs {@code script} in {@code round}, and passes its trace to {@code receiver}. */
    void addRecording(Round round, Script script, Consumer<Trace> receiver) {
        round.addRecording(script, estimateSpanCount(script), receiver);
    }
}
