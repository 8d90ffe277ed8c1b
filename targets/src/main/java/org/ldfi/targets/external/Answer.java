package org.ldfi.targets.external;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Evidence;

/**
 * One line of a target's output.
 *
 * @param id the id of the experiment or probe that it answers
 * @param offersProbes whether the target has said that it runs probes, and its evidence is plain
 * @param traces for a probe, the evidence of each traced invocation
 * @param sourceDigest what identifies the target's code beside its version, if it reports that
 * @param readFiles files that the target has read, and that its version does not cover
 * @param faultKinds the labels of the further kinds of fault that the target injects
 * @param assertedCounters with {@code incrementedCounters}, the input of a {@link org.ldfi.model.CounterNameCheck}
 */
public record Answer(
        long id,
        Evidence evidence,
        boolean offersProbes,
        List<Evidence> traces,
        @Nullable String sourceDigest,
        List<String> readFiles,
        List<String> faultKinds,
        List<String> assertedCounters,
        List<String> incrementedCounters) {
    public Answer(long id, Evidence evidence) {
        this(id, evidence, false, List.of(), null, List.of(), List.of(), List.of(), List.of());
    }
}
