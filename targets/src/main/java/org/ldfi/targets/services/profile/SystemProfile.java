package org.ldfi.targets.services.profile;

import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ldfi.model.Experiment;
import org.ldfi.model.Request;

/** An immutable snapshot of the {@code facts} that are known about the services. The order in which they were learned does not matter. */
public record SystemProfile(Set<ProfileFact> facts) {
    public static final SystemProfile EMPTY = new SystemProfile(Set.of());

    public SystemProfile withFact(ProfileFact fact) {
        return facts.contains(fact)
                ? this
                : new SystemProfile(
                        Stream.concat(facts.stream(), Stream.of(fact)).collect(Collectors.toUnmodifiableSet()));
    }

    /** Returns whether baselines must be long, because some call comes only after many requests. */
    public boolean hasRareCall() {
        return facts.contains(new ProfileUpdate.RareCall());
    }

    public boolean hasBrokenRequest() {
        return facts.contains(new ProfileFact.BrokenRequest());
    }

    public boolean hasIdleFailure() {
        return facts.contains(new ProfileFact.IdleFailure());
    }

    public Stream<String> streamOccasionalInstances() {
        return streamFacts(ProfileUpdate.OccasionalInstance.class).map(ProfileUpdate.OccasionalInstance::instance);
    }

    public boolean hasConflict(Request earlier, Request later) {
        return facts.contains(new ProfileFact.RequestConflict(earlier, later));
    }

    public long countConflicts() {
        return streamFacts(ProfileFact.RequestConflict.class).count();
    }

    public boolean hasCumulativeCheck(Experiment experiment) {
        return facts.contains(new ProfileFact.CumulativeCheck(experiment.withoutFaults()));
    }

    public boolean hasLatestOnlyCheck(Experiment experiment) {
        return facts.contains(new ProfileFact.LatestOnlyCheck(experiment.withoutFaults()));
    }

    /**
     * Returns whether the check of a run without faults failed in the repeat after the one at {@code checkedTime}. The intervals double,
     * so the margin of a quarter matches a repeat with the same one of that run.
     */
    public boolean mayHaveExpiredCheck(Experiment experiment, Duration checkedTime) {
        Experiment faultFree = experiment.withoutFaults();
        return streamFacts(ProfileFact.CheckLifetime.class)
                .filter(fact -> fact.faultFree().equals(faultFree))
                .map(ProfileFact.CheckLifetime::lifetime)
                .anyMatch(lifetime -> checkedTime.compareTo(lifetime.minus(lifetime.dividedBy(4))) >= 0);
    }

    /** Returns whether the check of a run without faults fails at {@code age} since its request began. The margin covers the variation of a timer. */
    public boolean hasExpiredCheck(Experiment experiment, Duration age) {
        return streamFacts(ProfileFact.CheckExpiry.class)
                .filter(fact -> fact.faultFree().equals(experiment.withoutFaults()))
                .anyMatch(fact -> age.compareTo(fact.age().minus(fact.age().dividedBy(20))) >= 0);
    }

    /** Returns nothing until the request of {@code experiment} has been sent without {@code reset}. */
    public OptionalInt findResetInterval(Experiment experiment) {
        return streamFacts(ProfileFact.ResetInterval.class)
                .filter(fact -> fact.faultFree().equals(experiment.withoutFaults()))
                .mapToInt(ProfileFact.ResetInterval::requestCount)
                .min();
    }

    public int getRequestLimit(Experiment experiment) {
        return streamFacts(ProfileFact.RequestLimit.class)
                .filter(fact -> fact.faultFree().equals(experiment.withoutFaults()))
                .mapToInt(ProfileFact.RequestLimit::requestCount)
                .min()
                .orElse(Integer.MAX_VALUE);
    }

    public Optional<ProfileFact.CheckScope> findCheckScope(Experiment experiment) {
        return streamFacts(ProfileFact.CheckScope.class)
                .filter(fact -> fact.faultFree().equals(experiment.withoutFaults()))
                .findAny();
    }

    public boolean hasGlobalCheck(Experiment experiment) {
        return facts.contains(new ProfileFact.CheckScope(experiment.withoutFaults(), true));
    }

    /** A burst must have passed. */
    public int getMinBurstLength() {
        return streamFacts(ProfileFact.BurstLength.class)
                .mapToInt(ProfileFact.BurstLength::requestCount)
                .min()
                .orElseThrow();
    }

    public boolean hasFailingRestart(String instance) {
        return facts.contains(new ProfileFact.FailingRestart(instance));
    }

    private <T extends ProfileFact> Stream<T> streamFacts(Class<T> type) {
        return facts.stream().filter(type::isInstance).map(type::cast);
    }
}
