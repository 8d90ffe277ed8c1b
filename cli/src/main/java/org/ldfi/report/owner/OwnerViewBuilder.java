package org.ldfi.report.owner;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.ldfi.report.trace.TargetModel;

/** Collects an {@link OwnerView} for each service and team. The flow's owner gets what belongs to no service with an owner. */
public final class OwnerViewBuilder {
    private static final class Members {
        final Set<String> services = new TreeSet<>();
        final Set<String> problemIds = new LinkedHashSet<>();
        final Set<String> earlierFindingIds = new LinkedHashSet<>();
        boolean isTeam;
    }

    private final TargetModel model;
    private final Map<String, Members> membersByName = new TreeMap<>();

    /** @param services those that the flow calls */
    public OwnerViewBuilder(TargetModel model, Collection<String> services) {
        this.model = model;
        selectMembers(List.of());
        services.forEach(service -> selectMembers(List.of(service)));
        Stream.ofNullable(model.entryService()).forEach(service -> selectMembers(List.of(service)));
    }

    /** Call it in the order of the problems' ranks. */
    public void addProblem(String id, List<String> services) {
        selectMembers(services).forEach(members -> members.problemIds.add(id));
    }

    public void addEarlierFinding(String id, List<String> services) {
        selectMembers(services).forEach(members -> members.earlierFindingIds.add(id));
    }

    /** Returns the views by name. */
    public List<OwnerView> build() {
        return membersByName.entrySet().stream()
                .map(entry -> new OwnerView(
                        entry.getKey(),
                        entry.getValue().isTeam,
                        List.copyOf(entry.getValue().services),
                        List.copyOf(entry.getValue().problemIds),
                        List.copyOf(entry.getValue().earlierFindingIds)))
                .toList();
    }

    /** Returns the members of the views of {@code services} and of their teams, and creates those that are missing. */
    private List<Members> selectMembers(List<String> services) {
        List<String> teams = services.stream()
                .map(service -> model.getService(service).owner())
                .filter(Objects::nonNull)
                .toList();
        if (teams.isEmpty()) {
            teams = Stream.ofNullable(model.flowOwner()).toList();
        }
        teams.forEach(team -> getMembers(team).isTeam = true);
        for (String service : services) {
            Stream.of(service, model.getService(service).owner())
                    .filter(Objects::nonNull)
                    .forEach(name -> getMembers(name).services.add(service));
        }
        return Stream.concat(teams.stream(), services.stream())
                .map(this::getMembers)
                .toList();
    }

    private Members getMembers(String name) {
        return membersByName.computeIfAbsent(name, absent -> new Members());
    }
}
