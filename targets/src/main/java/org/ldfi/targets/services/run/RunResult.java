package org.ldfi.targets.services.run;

import java.util.List;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.run.CheckRunner.Check;

/**
 * One run, with what is needed to repeat its check.
 *
 * @param check is set even if the run did not get as far as the check
 * @param hasPassedCheck whether nothing but the response of the run has failed
 * @param earlierResults the requests that a {@link RunMode#REPEATED} or {@link RunMode#SURVEYED} run has sent before this one
 */
public record RunResult(Observation run, Check check, boolean hasPassedCheck, List<RunResult> earlierResults) {}
