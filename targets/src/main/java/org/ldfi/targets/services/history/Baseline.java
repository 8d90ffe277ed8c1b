package org.ldfi.targets.services.history;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.ldfi.model.Request;

/**
 * The first requests after a start, with no fault. They show the states in which a later request can find the system:
 * a cache that the first request fills, or each position of a round-robin cursor.
 *
 * @param runs the first run, and then the last of each shape
 * @param predecessors for each kind of later run, the run that precedes it. If {@code isRandom}, one arbitrary run
 * @param calledServices the services that got a call
 * @param rotatingServices the services whose replicas take turns, or are chosen at random
 * @param isRandom whether equal runs were followed by different ones
 * @param hasRandomRouting whether that also holds without the runs that had other calls than most, such as a stray retry
 * @param hasOneShape whether all runs are alike, apart from the replicas that they used
 * @param rareRunIndexes the runs that were the first to make some call and that no predecessor announces, as with the flush of a batch
 * @param callKeys the keys of the {@linkplain Observation#collectDistinctCalls distinct calls} of all runs
 * @param idleTime zero, or the idle time after which one of {@code runs} made a call that a request without idle time may lack
 */
public record Baseline(
        List<Observation> runs,
        List<Observation> predecessors,
        Set<String> calledServices,
        Set<String> rotatingServices,
        boolean isRandom,
        boolean hasRandomRouting,
        boolean hasOneShape,
        List<Integer> rareRunIndexes,
        Set<String> callKeys,
        Duration idleTime) {
    public static Baseline of(List<Observation> runs) {
        Map<SortedMap<String, String>, SortedMap<String, String>> successors = new HashMap<>();
        Map<SortedMap<String, String>, Observation> predecessors = new LinkedHashMap<>();
        boolean isRandom = false;
        for (int index = 1; index < runs.size(); index++) {
            SortedMap<String, String> shape = runs.get(index).getShape(true);
            SortedMap<String, String> earlier =
                    successors.put(runs.get(index - 1).getShape(true), shape);
            isRandom |= earlier != null && !earlier.equals(shape);
            predecessors.put(shape, runs.get(index - 1));
        }
        Map<String, String> instancesByPath = new HashMap<>();
        Set<String> rotatingServices = runs.stream()
                .flatMap(Observation::streamCalls)
                .filter(call -> !instancesByPath
                        .computeIfAbsent(call.path(), path -> call.instance())
                        .equals(call.instance()))
                .map(Call::getService)
                .collect(Collectors.toSet());
        // A campaign may keep thousands of baselines, and a run holds its messages.
        Map<SortedMap<String, String>, Integer> lastIndexByShape = new HashMap<>();
        IntStream.range(0, runs.size())
                .forEach(index -> lastIndexByShape.put(runs.get(index).getShape(true), index));
        return new Baseline(
                IntStream.range(0, runs.size())
                        .filter(index -> index == 0 || lastIndexByShape.containsValue(index))
                        .mapToObj(runs::get)
                        .toList(),
                isRandom ? List.of(runs.get(runs.size() - 1)) : List.copyOf(predecessors.values()),
                runs.stream()
                        .flatMap(Observation::streamCalls)
                        .map(Call::getService)
                        .collect(Collectors.toSet()),
                rotatingServices,
                isRandom,
                isRandom && !hasFixedRotation(runs),
                runs.stream().map(run -> run.getShape(false)).distinct().count() == 1,
                isRandom ? listRareRunIndexes(runs, Set.of()) : List.of(),
                runs.stream()
                        .flatMap(run -> run.collectDistinctCalls().keySet().stream())
                        .collect(Collectors.toSet()),
                Duration.ZERO);
    }

    /**
     * Returns this baseline of {@code recordedRuns} with {@code idleRun}, which is neither its first nor its last run. The calls of that
     * run make no other run rare, because the index at which a time expires varies.
     */
    public Baseline withIdleRun(List<Observation> recordedRuns, Observation idleRun, Duration newIdleTime) {
        List<Observation> allRuns = new ArrayList<>(runs);
        allRuns.add(1, idleRun);
        Set<String> allServices = new HashSet<>(calledServices);
        idleRun.streamCalls().map(Call::getService).forEach(allServices::add);
        Set<String> allKeys = new HashSet<>(callKeys);
        allKeys.addAll(idleRun.collectDistinctCalls().keySet());
        return new Baseline(
                allRuns,
                predecessors,
                allServices,
                rotatingServices,
                isRandom,
                hasRandomRouting,
                false,
                isRandom
                        ? listRareRunIndexes(
                                recordedRuns, idleRun.collectDistinctCalls().keySet())
                        : List.of(),
                allKeys,
                newIdleTime);
    }

    /**
     * Returns the function that gives the table of each call of {@code run}. An attribute of {@code request} is masked only if another run
     * has the resulting table too, since the rest of the key may be a generated id.
     */
    public Function<Call, String> createTableMapper(Observation run, Request request) {
        Set<String> knownTables = runs.stream()
                .filter(other -> !other.entry().equals(run.entry()))
                .flatMap(Observation::streamCalls)
                .map(call -> call.getTable(request))
                .collect(Collectors.toSet());
        return call -> call.getTable(knownTables.contains(call.getTable(request)) ? request : Request.EMPTY);
    }

    public boolean hasIdleRun() {
        return !idleTime.isZero();
    }

    private static List<Integer> listRareRunIndexes(List<Observation> runs, Set<String> idleCallKeys) {
        Set<String> callKeys = new HashSet<>(idleCallKeys);
        List<Integer> indexes = new ArrayList<>();
        for (int index = 0; index < runs.size(); index++) {
            Observation run = runs.get(index);
            if (run.slowPath() == null
                    && callKeys.addAll(run.collectDistinctCalls().keySet())
                    && index > 1) {
                indexes.add(index);
            }
        }
        return indexes;
    }

    private static boolean hasFixedRotation(List<Observation> runs) {
        List<SortedMap<String, String>> shapes =
                runs.stream().map(run -> run.getShape(false)).toList();
        SortedMap<String, String> usualShape =
                Collections.max(shapes, Comparator.comparingInt(shape -> Collections.frequency(shapes, shape)));
        List<List<SortedMap<String, String>>> pairs = IntStream.range(1, runs.size())
                .filter(index -> shapes.get(index - 1).equals(usualShape)
                        && shapes.get(index).equals(usualShape))
                .mapToObj(index -> List.of(
                        runs.get(index - 1).getShape(true), runs.get(index).getShape(true)))
                .toList();
        return 2 * pairs.size() > runs.size()
                && pairs.stream().distinct().count()
                        == pairs.stream().map(pair -> pair.get(0)).distinct().count();
    }

    public Observation getFirstRun() {
        return runs.get(0);
    }

    public Observation getLastRun() {
        return runs.get(runs.size() - 1);
    }

    /** Returns the paths at which {@code run} avoids the replica that gets the call in all runs of this baseline, and in one of {@code otherRuns}. */
    Set<String> findStrayFailovers(Observation run, List<Observation> otherRuns) {
        Set<List<String>> usualRoutes = getLastRun()
                .streamCalls()
                .filter(call -> !rotatingServices.contains(call.getService()))
                .map(call -> List.of(call.path(), call.instance()))
                .collect(Collectors.toSet());
        Predicate<Call> isUsual = call -> usualRoutes.contains(List.of(call.path(), call.instance()));
        Set<String> paths =
                run.streamCalls().filter(isUsual.negate()).map(Call::path).collect(Collectors.toSet());
        return otherRuns.stream()
                .flatMap(Observation::streamCalls)
                .filter(call -> paths.contains(call.path()) && isUsual.test(call))
                .map(Call::path)
                .collect(Collectors.toSet());
    }

    /** Returns whether all runs are alike, with or without regard to the replicas that they used. */
    public boolean isUniform(boolean hasInstances) {
        return hasOneShape && (!hasInstances || rotatingServices.isEmpty());
    }

    /** Returns whether {@code run} has a status of 2xx, or that of one of these runs. */
    public boolean hasUsualStatus(Observation run) {
        return run.hasSuccessStatus()
                || runs.stream()
                        .anyMatch(other ->
                                other.entry().result().equals(run.entry().result()));
    }

    /** Returns whether {@code run} differs from some run of the baseline only in the replicas that it used. */
    public boolean containsShape(Observation run) {
        SortedMap<String, String> shape = run.getShape(false);
        return runs.stream().anyMatch(other -> other.getShape(false).equals(shape));
    }
}
