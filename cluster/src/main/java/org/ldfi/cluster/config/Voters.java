package org.ldfi.cluster.config;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.ldfi.cluster.proto.NodeState;
import org.ldfi.cluster.proto.VoterSet;

/**
 * The coordinators that vote. The Raft ids are the names of the first voters and never change: a standby takes over
 * the id of the node that it replaces, so to Raft it is that node with an empty disk at another address.
 */
public record Voters(ClusterConfig config, VoterSet set) {
    /** Two sets of one generation arise only from a recovery that lost data; the names then make all nodes agree. */
    private static final Comparator<VoterSet> ORDER = Comparator.comparingLong(VoterSet::getGeneration)
            .thenComparing(set -> set.getNamesList().toString());

    public static Voters ofFirstGeneration(ClusterConfig config) {
        return new Voters(config, VoterSet.getDefaultInstance());
    }

    /** Returns the latest of these voters and those that {@code states} report. Nodes report only committed sets. */
    public Voters selectLatest(List<NodeState> states) {
        Stream<VoterSet> reported = states.stream()
                .filter(state -> state.getMembership().equals(config.describeMembership()))
                .map(NodeState::getVoters);
        return new Voters(
                config, Stream.concat(Stream.of(set), reported).max(ORDER).orElseThrow());
    }

    /** Returns the later of these voters and {@code other}. */
    public Voters selectLater(VoterSet other) {
        return ORDER.compare(other, set) > 0 ? new Voters(config, other) : this;
    }

    /** Returns the names of the voters, in the same order on every node. */
    public List<String> listNames() {
        return set.getNamesCount() == 0 ? listRaftIds() : set.getNamesList();
    }

    /** Returns the names of the standbys and of the replaced coordinators. */
    public List<String> listNonVoterNames() {
        return config.listCoordinatorNames().stream()
                .filter(name -> !contains(name))
                .toList();
    }

    public boolean contains(String name) {
        return listNames().contains(name);
    }

    public int getMajority() {
        return config.coordinators().size() / 2 + 1;
    }

    public String getRaftId(String voterName) {
        return listRaftIds().get(listNames().indexOf(voterName));
    }

    /** Returns the next generation, in which {@code standbyName} has the Raft id of {@code voterName}. */
    public Voters replaceVoter(String voterName, String standbyName) {
        return new Voters(
                config,
                VoterSet.newBuilder()
                        .setGeneration(set.getGeneration() + 1)
                        .addAllNames(listNames())
                        .setNames(listNames().indexOf(voterName), standbyName)
                        .build());
    }

    private List<String> listRaftIds() {
        return config.coordinators().stream()
                .map(CoordinatorAddress::name)
                .sorted()
                .toList();
    }
}
