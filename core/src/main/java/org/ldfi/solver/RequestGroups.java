package org.ldfi.solver;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.ldfi.model.Interner;
import org.ldfi.model.Request;

/**
 * The groups of requests that are equivalent without any evidence: identical ones, or those that agree on every
 * attribute of {@link SearchOptions#classBy}. Groups are numbered in the order of their first requests.
 */
public final class RequestGroups {
    private final List<Request> firstRequests = new ArrayList<>();
    private final Map<Request, Integer> groupsByRequest = new HashMap<>();
    private final IntList lastRequestIndexesByGroup = new IntArrayList();
    /** For each request, the index of the previous request of its group, or -1. */
    private final int[] previousRequestIndexes;

    private final int[] groupsByRequestIndex;

    public RequestGroups(SearchOptions options) {
        Interner<Request> keys = new Interner<>();
        groupsByRequestIndex = new int[options.requests().size()];
        previousRequestIndexes = new int[groupsByRequestIndex.length];
        for (int index = 0; index < groupsByRequestIndex.length; index++) {
            Request request = options.requests().get(index);
            int group = keys.internValue(request.projectAttributes(options.classBy()));
            if (group == firstRequests.size()) {
                firstRequests.add(request);
                lastRequestIndexesByGroup.add(-1);
                groupsByRequest.put(request, group);
            }
            groupsByRequestIndex[index] = group;
            previousRequestIndexes[index] = lastRequestIndexesByGroup.set(group, index);
        }
    }

    public int getGroupCount() {
        return firstRequests.size();
    }

    /** Returns the request that runs for the whole {@code group}. */
    public Request getFirstRequest(int group) {
        return firstRequests.get(group);
    }

    /** Returns the group whose first request is {@code request}, or -1. */
    public int findGroup(Request request) {
        return groupsByRequest.getOrDefault(request, -1);
    }

    /** Returns the indexes of the requests in the same group as the request {@code requestIndex}. */
    public BitSet expandRequest(int requestIndex) {
        BitSet group = new BitSet();
        group.set(groupsByRequestIndex[requestIndex]);
        return expandGroups(group);
    }

    /** Returns the indexes of the requests in {@code groups}. */
    public BitSet expandGroups(BitSet groups) {
        return toBitSet(listRequests(IntArrayList.toList(groups.stream())));
    }

    /** Returns the ascending indexes of the requests in {@code groups}. */
    public IntList listRequests(IntList groups) {
        IntList requests = new IntArrayList(groups.size());
        groups.forEach(group -> {
            for (int index = lastRequestIndexesByGroup.getInt(group);
                    index >= 0;
                    index = previousRequestIndexes[index]) {
                requests.add(index);
            }
        });
        requests.sort(null);
        return requests;
    }

    public static BitSet toBitSet(IntList indexes) {
        return indexes.intStream().collect(BitSet::new, BitSet::set, BitSet::or);
    }

    /** Returns the parts of {@code indexes} with equal keys, in the order of their first indexes. */
    public static List<IntList> partitionIndexes(IntList indexes, IntFunction<Object> getKey) {
        Map<Object, IntList> partsByKey = new LinkedHashMap<>();
        indexes.forEach(index -> partsByKey
                .computeIfAbsent(getKey.apply(index), key -> new IntArrayList(1))
                .add(index));
        return List.copyOf(partsByKey.values());
    }
}
