package org.ldfi.targets.services.profile;

import java.time.Duration;
import org.ldfi.model.Experiment;
import org.ldfi.model.Request;

/**
 * A property of the services that runs have shown, and that stays true. A fact that is also a {@link ProfileUpdate} reaches the campaign's other
 * processes through its log. Each process tests the others for itself, since they excuse failures.
 */
public sealed interface ProfileFact
        permits ProfileUpdate.RareCall,
                ProfileUpdate.OccasionalInstance,
                ProfileFact.BrokenRequest,
                ProfileFact.IdleFailure,
                ProfileFact.RequestConflict,
                ProfileFact.CheckFailedOnRepeat,
                ProfileFact.CumulativeCheck,
                ProfileFact.LatestOnlyCheck,
                ProfileFact.CheckLifetime,
                ProfileFact.CheckExpiry,
                ProfileFact.ResetInterval,
                ProfileFact.RequestLimit,
                ProfileFact.BurstLength,
                ProfileFact.CheckScope,
                ProfileFact.FailingRestart {
    /** A request without faults has failed after runs with faults. */
    record BrokenRequest() implements ProfileFact {}

    /** A request has failed after an idle window without any fault, as one on an expired connection does. */
    record IdleFailure() implements ProfileFact {}

    /** The {@code later} request fails after the {@code earlier} one without any fault. */
    record RequestConflict(Request earlier, Request later) implements ProfileFact {}

    /** The check of {@code faultFree} has failed once when its request was repeated. */
    record CheckFailedOnRepeat(Experiment faultFree) implements ProfileFact {}

    /** That has happened twice, as with a check that counts all orders. */
    record CumulativeCheck(Experiment faultFree) implements ProfileFact {}

    /** The check of {@code faultFree} fails once later requests have been served, as one that reads the latest order does. */
    record LatestOnlyCheck(Experiment faultFree) implements ProfileFact {}

    /** The check of {@code faultFree} last passed {@code lifetime} after its run, and then began to fail. */
    record CheckLifetime(Experiment faultFree, Duration lifetime) implements ProfileFact {}

    /** The check of {@code faultFree} fails at {@code age} since its request began. A slow or held run reaches that age sooner in its window. */
    record CheckExpiry(Experiment faultFree, Duration age) implements ProfileFact {}

    /** At most {@code requestCount} consecutive requests like {@code faultFree} pass after one execution of {@code reset}. */
    record ResetInterval(Experiment faultFree, int requestCount) implements ProfileFact {}

    /** A new system is known to serve only {@code requestCount} consecutive requests like {@code faultFree}, as under a rate limit. */
    record RequestLimit(Experiment faultFree, int requestCount) implements ProfileFact {}

    /** If {@code isGlobal}, the check of {@code faultFree} reads what other runs have stored. */
    record CheckScope(Experiment faultFree, boolean isGlobal) implements ProfileFact {}

    /** A passing burst has had {@code requestCount} requests. */
    record BurstLength(int requestCount) implements ProfileFact {}

    /** Even without faults, {@code instance} starts again only with the whole system. */
    record FailingRestart(String instance) implements ProfileFact {}
}
