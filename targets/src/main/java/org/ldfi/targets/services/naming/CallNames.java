package org.ldfi.targets.services.naming;

import static org.ldfi.targets.services.naming.NameTemplates.findTemplate;
import static org.ldfi.targets.services.naming.NameTemplates.getKey;
import static org.ldfi.targets.services.naming.NameTemplates.joinQueryValues;
import static org.ldfi.targets.services.naming.NameTemplates.matchesTemplate;
import static org.ldfi.targets.services.naming.NameTemplates.mergeNames;
import static org.ldfi.targets.services.naming.NameTemplates.splitName;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.AliasCheck;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.RunNotes;
import org.ldfi.targets.coverage.GapKind;
import org.ldfi.targets.services.history.Call;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.history.VaryingText;
import org.ldfi.targets.services.proxy.TrafficProfile;

/**
 * What runs have shown about the names of calls. A fault is addressed by a name, so one call must have the same name in
 * every run, and calls that race must have different names. Thread-safe.
 */
public final class CallNames {
    /** Precedes the replica's index in the name of a call that goes to several replicas at once. */
    public static final String INSTANCE_INFIX = ".-replica";

    private static final Pattern INSTANCE_SUFFIX = Pattern.compile(Pattern.quote(INSTANCE_INFIX) + "[0-9]+");
    private static final Pattern BODY_SUFFIXES = Pattern.compile("\\.([0-9a-f]{8}|_)(" + RequestFields.SUFFIX + ")*");

    /** All that can be added to a name to tell its racing calls apart. */
    private static final Pattern RACE_SUFFIXES =
            Pattern.compile(BODY_SUFFIXES + "|(" + INSTANCE_SUFFIX + "|" + RequestFields.SUFFIX + ")+");

    /** A path segment that is a value, even if no two runs of this process differ in it. */
    private static final Pattern VALUE_SEGMENT = Pattern.compile("(?!-replica)(.*[0-9].*|_)");

    private static final String BODY_RULE = "body";
    private static final String INSTANCE_RULE = "instance";
    private static final String CREDENTIAL_RULE = "credential";

    private static final int MIN_OVERLAP_COUNT = 3;
    private static final double MIN_OVERLAP_SHARE = 0.25;

    public final TrafficProfile traffic = new TrafficProfile(this::recordTrafficChange);

    public final EndpointWords endpointWords = new EndpointWords();

    final PathTokens pathTokens = new PathTokens();

    /** The plain TCP services whose commands the proxy cannot delimit. */
    final Set<String> servicesWithUnknownProtocol = ConcurrentHashMap.newKeySet();

    /** How many connections callers keep to each instance between requests. */
    final Map<String, AtomicInteger> standingCountsByInstance = new ConcurrentHashMap<>();

    private final Set<String> bypassedInstances = new ConcurrentSkipListSet<>();
    private final Set<String> ignoredCalls = new ConcurrentSkipListSet<>();

    /** The segments of a name, of which the varying ones end with {@link VaryingText#MASK}. */
    private final List<List<String>> templates = new CopyOnWriteArrayList<>();
    /** Those of {@link #templates} that were learned from query values with slashes. */
    private final List<List<String>> slashTemplates = new CopyOnWriteArrayList<>();

    private final Set<String> namesByBody = ConcurrentHashMap.newKeySet();
    private final Set<String> namesByInstance = ConcurrentHashMap.newKeySet();
    private final Set<String> namesByCredential = ConcurrentHashMap.newKeySet();
    private final Map<String, String> fieldKeysByName = new ConcurrentHashMap<>();
    /**
     * The headers that have swapped their values between calls that did not overlap. Sequential calls may draw an API key at random, so
     * such a header enters the name only once a fault on a numbered call has had both outcomes.
     */
    private final Map<String, String> swappedHeadersByName = new HashMap<>();

    private final RequestFields fields = new RequestFields();
    private final Set<String> backgroundCommands = new ConcurrentSkipListSet<>();
    private final Set<String> publishedNames = new HashSet<>();
    /** For each attempt that once was the last of its call: in which runs since then another attempt overlapped it. */
    private final Map<String, IntSummaryStatistics> overlapsByPath = new HashMap<>();

    private final Map<String, Integer> repeatCountsByPath = new HashMap<>();
    private final AtomicInteger version = new AtomicInteger();
    private @Nullable String changedName;
    private @Nullable String maskedName;
    private boolean hasAmbiguousFault;

    /** Returns a number that grows whenever names change, or a run proves void. Runs of different versions cannot be compared. */
    public int getVersion() {
        return version.get() + traffic.countVoidRuns();
    }

    boolean isNamedByBody(String name) {
        return namesByBody.contains(name);
    }

    boolean isNamedByCredential(String name) {
        return namesByCredential.contains(name);
    }

    boolean isNamedByInstance(String name) {
        return namesByInstance.contains(name);
    }

    /** Returns whether the full name of a call that begins with {@code name} depends on its body. */
    boolean needsBody(String name) {
        return isNamedByBody(name)
                || fieldKeysByName.entrySet().stream()
                        .anyMatch(entry -> entry.getValue().startsWith(RequestFields.BODY_KEY_PREFIX)
                                && (entry.getKey().equals(name) || isSeparatedFrom(entry.getKey(), name)));
    }

    /** Returns the key of the {@linkplain RequestFields field} that tells the calls named {@code name} apart, or null. */
    @Nullable
    String findFieldKey(String name) {
        return fieldKeysByName.get(name);
    }

    /** Returns whether {@code name} is that of one of the racing calls that would otherwise share {@code commonName}. */
    boolean isSeparatedFrom(String name, String commonName) {
        return (isNamedByBody(commonName) || isNamedByInstance(commonName) || fieldKeysByName.containsKey(commonName))
                && hasSuffix(name, commonName, RACE_SUFFIXES);
    }

    /** Returns whether one of {@code faults} is on a numbered call that may be another call in each run. */
    public synchronized boolean hasSwappedHeader(FaultSet faults) {
        return streamCallNames(faults).anyMatch(swappedHeadersByName::containsKey);
    }

    private static Stream<String> streamCallNames(FaultSet faults) {
        return faults.faults().stream()
                .flatMap(fault -> CallAlias.listAttempts(fault).stream())
                .map(CallAlias::removeNumber);
    }

    /** Returns each rule that tells racing calls apart, as the name of the calls and what they differ in. */
    public synchronized List<List<String>> listRules() {
        List<List<String>> rules = new ArrayList<>();
        namesByBody.forEach(name -> rules.add(List.of(name, BODY_RULE)));
        namesByInstance.forEach(name -> rules.add(List.of(name, INSTANCE_RULE)));
        namesByCredential.forEach(name -> rules.add(List.of(name, CREDENTIAL_RULE)));
        fieldKeysByName.forEach((name, key) -> rules.add(List.of(name, key)));
        return rules;
    }

    /** Adopts one of the {@linkplain #listRules rules} of another process. */
    public synchronized void adoptRule(List<String> rule) {
        switch (rule.get(1)) {
            case BODY_RULE -> addName(namesByBody, rule.get(0));
            case INSTANCE_RULE -> addName(namesByInstance, rule.get(0));
            case CREDENTIAL_RULE -> addName(namesByCredential, rule.get(0));
            default -> addFieldKey(rule.get(0), rule.get(1));
        }
    }

    /** Adopts the masks of words, and the replicas and fields of racing calls, that the names in {@code faults} state. */
    public synchronized void adoptNames(FaultSet faults) {
        streamCallNames(faults)
                .forEach(name -> endpointWords.adoptName(name).forEach(variant -> addTemplate(variant, name)));
        for (Fault fault : faults.faults()) {
            for (String attempt : CallAlias.listAttempts(fault)) {
                INSTANCE_SUFFIX
                        .matcher(attempt)
                        .results()
                        .forEach(suffix -> addName(namesByInstance, attempt.substring(0, suffix.start())));
                RequestFields.SUFFIX
                        .matcher(attempt)
                        .results()
                        .forEach(suffix -> addFieldKey(attempt.substring(0, suffix.start()), suffix.group(1)));
            }
        }
    }

    /**
     * Tells some of the {@code calls} of one handler apart by their bodies, if {@code otherName} is their name with a digest, and returns
     * whether it is. A path can end like a digest, so their bodies must differ.
     */
    synchronized boolean adoptBodyDigest(String otherName, List<Call> calls) {
        for (Map.Entry<String, List<Call>> group : groupByName(calls).entrySet()) {
            if (hasSuffix(otherName, group.getKey(), BODY_SUFFIXES)
                    && group.getValue().stream()
                                    .map(Call::getRequestBody)
                                    .distinct()
                                    .count()
                            > 1) {
                addName(namesByBody, group.getKey());
                return true;
            }
        }
        return false;
    }

    /**
     * Returns the names among a handler's {@code callsByRun} that differ from {@code otherName} in the fewest values, and in nothing
     * else. There are none if another call of any answer has a name that is as near, or if a mask has merged several calls.
     */
    synchronized List<String> listLocalNames(String otherName, List<List<Call>> callsByRun) {
        String maskedOtherName = applyMasks(otherName);
        Set<String> callNames =
                callsByRun.stream().flatMap(List::stream).map(Call::callName).collect(Collectors.toSet());
        for (Call call : callsByRun.stream().flatMap(List::stream).toList()) {
            if (CredentialDigests.matchesPlainName(call.callName(), otherName)
                    || NameTemplates.formatFormerName(call).equals(otherName)) {
                return List.of(call.callName());
            }
        }
        return Stream.concat(callNames.stream(), publishedNames.stream().map(this::applyMasks))
                .distinct()
                .sorted()
                .filter(name -> differsOnlyInValues(name, maskedOtherName))
                .collect(Collectors.groupingBy(
                        name -> countDifferences(name, maskedOtherName), TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .findFirst()
                .filter(callNames::containsAll)
                .filter(names -> names.stream()
                        .allMatch(
                                name -> callsByRun.stream().noneMatch(calls -> mayMergeCalls(name, otherName, calls))))
                .orElse(List.of());
    }

    /** Returns a remark for each group of calls that one handler made in one of {@code runs}, and whose names differ only in values. */
    public static List<RunNotes.Remark> describeSimilarCalls(List<Observation> runs) {
        return runs.stream()
                .flatMap(run -> run
                        .streamCalls()
                        .collect(Collectors.groupingBy(
                                call -> List.of(call.getParentPath(), removeValues(call.callName())),
                                Collectors.mapping(Call::callName, Collectors.toSet())))
                        .values()
                        .stream())
                .filter(names -> names.size() > 1)
                .distinct()
                .map(AliasCheck::createSimilarCallsRemark)
                .toList();
    }

    /** Records that a fault has the name {@code commonName} of racing calls, so that the answers of the process that named it are invalid. */
    synchronized void recordAmbiguousFault(String commonName) {
        changedName = commonName;
        hasAmbiguousFault = true;
    }

    public synchronized boolean hasAmbiguousFault() {
        return hasAmbiguousFault;
    }

    void recordBypassedInstance(String instance) {
        bypassedInstances.add(instance);
    }

    void recordIgnoredCall(String service, String glob) {
        ignoredCalls.add(glob + " of " + service);
    }

    /** Returns the instances, apart from those of entry services, that during a run got an ignored call or a background command. */
    public List<String> listBypassedInstances() {
        return List.copyOf(bypassedInstances);
    }

    /** Returns a sentence for each kind of call that has been seen in a run, and did not get all of its faults. */
    public List<String> describeUntestedCalls() {
        return ignoredCalls.stream()
                .map(
                        call -> "not tested: the calls to " + call
                                + " that came without trace context got no faults, since they are health checks or 'ignore' lists them")
                .toList();
    }

    /** Returns the names of the commands of which a system without requests repeats some. */
    public List<String> listBackgroundCommands() {
        return List.copyOf(backgroundCommands);
    }

    /** Records that some commands named {@code callName} have proved to be background traffic, which renumbers the others. */
    public synchronized void markBackground(String callName) {
        backgroundCommands.add(callName);
        recordChange(publishedNames.contains(callName) ? callName : null);
    }

    /** No answer so far has the messages of the call {@code callName} as they now count. */
    private synchronized void recordTrafficChange(String callName) {
        recordChange(callName);
    }

    String applyMasks(String name) {
        return applyTemplates(name, templates);
    }

    /** Masks {@code name}, whose query values still hold their slashes. */
    String applySlashMasks(String name) {
        return applyTemplates(name, slashTemplates);
    }

    private static String applyTemplates(String name, Collection<List<String>> templates) {
        if (templates.isEmpty()) {
            return name;
        }
        List<String> segments = splitName(name);
        for (List<String> template : templates) {
            if (matchesTemplate(segments, template)) {
                segments = template;
            }
        }
        return String.join(".", segments);
    }

    /** Records that an answer used the names of {@code observation}, so that the search may hold faults with them. */
    public synchronized void publishNames(Observation observation) {
        observation
                .streamCalls()
                // A campaign that has not come to the last cut does not ask for the further ones.
                .filter(call -> observation
                        .firedFaults()
                        .contains(new Fault(
                                FaultKind.CRASH_MID_RESPONSE,
                                call.path() + FaultKind.STEP_SEPARATOR + FaultKind.MAX_CUT_MESSAGE_COUNT)))
                .forEach(call -> traffic.addGap(GapKind.LONG_STREAM.createGap(
                        call.callName(),
                        "the response of " + call.callName()
                                + " was cut only after each of its first " + FaultKind.MAX_CUT_MESSAGE_COUNT
                                + " messages",
                        "Request a shorter stream, or leave its cuts out with --exclude")));
        observation.streamCalls().forEach(call -> publishedNames.add(call.callName()));
    }

    /** Returns a published name that is no longer given, if there is one, and then forgets the published names. */
    public synchronized @Nullable String pollChangedName() {
        String name = changedName == null ? maskedName : changedName;
        if (name != null) {
            changedName = null;
            maskedName = null;
            publishedNames.clear();
        }
        return name;
    }

    /** Keeps a new mask from counting as a change. The faults with the earlier names then go through {@link CallAliases}. */
    public synchronized void clearMaskedName() {
        maskedName = null;
    }

    /** Returns whether calls of one name overlap in the handler of {@code parent}, or in one below it. */
    public static boolean hasOverlappingCalls(Call parent) {
        return groupByName(parent.children()).values().stream()
                        .filter(calls -> !NameTemplates.COMMAND_NAME
                                .matcher(calls.get(0).callName())
                                .matches())
                        .anyMatch(CallNames::hasOverlap)
                || parent.children().stream().anyMatch(CallNames::hasOverlappingCalls);
    }

    private static boolean hasOverlap(List<Call> orderedCalls) {
        return IntStream.range(1, orderedCalls.size())
                .anyMatch(index -> orderedCalls.get(index).startNanos()
                        < orderedCalls.get(index - 1).endNanos());
    }

    /** Masks the segments in which two runs of one experiment name a call differently. */
    public synchronized void learnMasks(Observation first, Observation second) {
        learnMasks(first.entry().children(), second.entry().children());
        // Equal faults with different outcomes may have met different calls.
        if (first.firedFaults().equals(second.firedFaults())
                && (first.failure() == null) != (second.failure() == null)) {
            streamCallNames(first.firedFaults())
                    .forEach(name ->
                            Stream.ofNullable(swappedHeadersByName.get(name)).forEach(key -> addFieldKey(name, key)));
        }
    }

    /** Gives different names to calls of one handler that overlap in time and differ in their body or instance. */
    public synchronized void separateRacingCalls(Call parent, boolean hasStall) {
        for (List<Call> ordered : groupByName(parent.children()).values()) {
            if (CredentialDigests.selectsData(ordered)) {
                addName(namesByCredential, ordered.get(0).callName());
            }
            overlapsByPath
                    .computeIfAbsent(ordered.get(ordered.size() - 1).path(), path -> new IntSummaryStatistics())
                    .accept(0);
            for (int index = 1; index < ordered.size(); index++) {
                Call earlier = ordered.get(index - 1);
                Call later = ordered.get(index);
                // A retry also overlaps an attempt whose timeout the proxy has not noticed yet.
                if (later.startNanos() < earlier.endNanos() && earlier.result().equals(earlier.handlerResult())) {
                    if (!earlier.getRequestBody().equals(later.getRequestBody())) {
                        addName(namesByBody, later.callName());
                    } else if (!earlier.instance().equals(later.instance()) && !mayBeStrayRetry(earlier, hasStall)) {
                        addName(namesByInstance, later.callName());
                    }
                }
            }
        }
        parent.children().forEach(child -> separateRacingCalls(child, hasStall));
    }

    /**
     * A proxy that is held up sees a retry beside a success. So after an attempt that once was the last, the overlaps in runs
     * with a stall are disregarded, and so are rare ones.
     */
    private boolean mayBeStrayRetry(Call call, boolean hasStall) {
        IntSummaryStatistics overlaps = overlapsByPath.get(call.path());
        if (overlaps == null || hasStall) {
            return overlaps != null;
        }
        overlaps.accept(1);
        return !isFrequent(overlaps);
    }

    /**
     * Counts {@code call} of {@code run}, which its baseline lacks, and returns whether it is a call of its own. One that repeats an answered
     * request may follow a timeout that no proxy noticed, so it must come several times.
     */
    public synchronized boolean confirmRareCall(Call call, Observation run) {
        return !run.listRepeatedCalls().contains(call)
                || (!run.hasStall() && repeatCountsByPath.merge(call.path(), 1, Integer::sum) >= MIN_OVERLAP_COUNT);
    }

    private static boolean isFrequent(IntSummaryStatistics overlaps) {
        return overlaps.getSum() >= MIN_OVERLAP_COUNT && overlaps.getAverage() >= MIN_OVERLAP_SHARE;
    }

    private void addName(Set<String> names, String name) {
        if (names.add(name)) {
            recordChange(publishedNames.contains(name) ? name : null);
        }
    }

    private void addFieldKey(String name, String key) {
        if (fieldKeysByName.putIfAbsent(name, key) == null) {
            recordChange(publishedNames.contains(name) ? name : null);
        }
    }

    private void learnMasks(List<Call> firstCalls, List<Call> secondCalls) {
        Map<String, Call> secondByName = secondCalls.stream().collect(Collectors.toMap(Call::getName, call -> call));
        List<Call> unmatched = new ArrayList<>(listCallsWithOtherNames(secondCalls, firstCalls));
        for (Call call : listCallsWithOtherNames(firstCalls, secondCalls)) {
            for (Call other : unmatched) {
                if (call.getService().equals(other.getService())
                        && pathTokens.learnPosition(
                                call.getService(),
                                call.request().split(" ", 2)[0],
                                other.request().split(" ", 2)[0])) {
                    recordChange(publishedNames.contains(call.callName()) ? call.callName() : null);
                }
            }
            // Of several generated names, the most similar is taken as the same call.
            unmatched.stream()
                    // Two names that answers have used both belong to calls that only some runs make.
                    .filter(other ->
                            !publishedNames.contains(call.callName()) || !publishedNames.contains(other.callName()))
                    .filter(other -> findTemplate(call.callName(), other.callName()) != null)
                    .min(Comparator.comparingLong(other -> countDifferences(call.callName(), other.callName())))
                    .ifPresent(other -> {
                        unmatched.remove(other);
                        addTemplate(call.callName(), other.callName());
                    });
        }
        // Quick calls can race without overlapping. They then arrive in another order.
        Map<String, List<Call>> secondGroups = groupByName(secondCalls);
        groupByName(firstCalls).forEach((name, calls) -> {
            List<Call> others = secondGroups.getOrDefault(name, List.of());
            if (RequestFields.isReordered(
                    calls.stream().map(Call::getRequestBody).toList(),
                    others.stream().map(Call::getRequestBody).toList())) {
                addName(namesByBody, name);
            } else {
                fields.findSwappedKey(name, calls, others).ifPresent(key -> {
                    if (RequestFields.selectsData(key) || hasOverlap(calls) || hasOverlap(others)) {
                        addFieldKey(name, key);
                    } else {
                        swappedHeadersByName.putIfAbsent(name, key);
                    }
                });
            }
        });
        for (Call call : firstCalls) {
            Call other = secondByName.get(call.getName());
            if (other != null) {
                learnMasks(call.children(), other.children());
            }
        }
    }

    private void addTemplate(String callName, String otherName) {
        List<String> template = findTemplate(callName, otherName);
        boolean hasSlashes = mergeNames(callName, otherName) == null;
        if (template != null
                && !(hasSlashes ? slashTemplates : templates).contains(template)
                && endpointWords.confirmMask(String.join(".", template), callName, otherName)) {
            templates.add(template);
            if (hasSlashes) {
                slashTemplates.add(template);
            }
            maskedName = publishedNames.stream()
                    .filter(name -> !applyMasks(name).equals(name)
                            || (hasSlashes
                                    && matchesTemplate(splitName(joinQueryValues(name)), template)
                                    && !name.equals(String.join(".", template).replace('/', '.'))))
                    .findFirst()
                    .orElse(maskedName);
            recordChange(null);
        }
    }

    private void recordChange(@Nullable String publishedName) {
        changedName = publishedName == null ? changedName : publishedName;
        version.incrementAndGet();
    }

    private static List<Call> listCallsWithOtherNames(List<Call> calls, List<Call> otherCalls) {
        Set<String> otherNames = otherCalls.stream().map(Call::callName).collect(Collectors.toSet());
        return sortByStart(calls.stream()
                .filter(call -> !otherNames.contains(call.callName()))
                .toList());
    }

    private static boolean hasSuffix(String name, String prefix, Pattern suffix) {
        return name.startsWith(prefix)
                && suffix.matcher(name.substring(prefix.length())).matches();
    }

    /** No two runs show that the names belong to one call, so long words in their paths count as different endpoints. */
    private static boolean differsOnlyInValues(String name, String otherName) {
        return mergeNames(name, otherName) != null && removeValues(name).equals(removeValues(otherName));
    }

    /** Masks every value in the path and query of {@code name}. */
    private static String removeValues(String name) {
        List<String> segments = new ArrayList<>(splitName(name));
        if (!NameTemplates.COMMAND_NAME.matcher(name).matches()) {
            segments.subList(Math.min(2, segments.size()), segments.size())
                    .replaceAll(segment -> getKey(segment).isEmpty()
                                    && !VALUE_SEGMENT.matcher(segment).matches()
                                    && !CredentialDigests.isDigest(segment)
                            ? segment
                            : getKey(segment) + VaryingText.MASK);
        }
        return String.join(".", segments);
    }

    /** Returns whether {@code name} masks a value of {@code otherName}, and different requests among {@code calls} have it. */
    private static boolean mayMergeCalls(String name, String otherName, List<Call> calls) {
        List<String> segments = splitName(name);
        List<String> others = splitName(otherName);
        return IntStream.range(0, segments.size())
                        .anyMatch(index -> segments.get(index).endsWith(VaryingText.MASK)
                                && !segments.get(index).equals(others.get(index)))
                && calls.stream()
                                .filter(call -> call.callName().equals(name))
                                .map(Call::request)
                                .distinct()
                                .count()
                        > 1;
    }

    private static long countDifferences(String name, String otherName) {
        List<String> others = splitName(otherName);
        return splitName(name).stream()
                .filter(segment -> !others.contains(segment))
                .count();
    }

    private static Map<String, List<Call>> groupByName(List<Call> calls) {
        return sortByStart(calls).stream().collect(Collectors.groupingBy(Call::callName));
    }

    private static List<Call> sortByStart(List<Call> calls) {
        return calls.stream().sorted(Comparator.comparingLong(Call::startNanos)).toList();
    }
}
