package org.ldfi.differential;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.model.Target;
import org.ldfi.solver.FailingSet;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;

/** Whole campaigns at k=3, over all sampled requests, against answers that another emulator computed. */
class ExampleCampaignTest {
    private static final int THREAD_COUNT = 4;

    @ParameterizedTest
    @CsvSource({
        // One set of the defect of cdn.get also charges twice, and is a finding of its own.
        "example, OFF, 5",
        "playback-small, OFF, 9",
        "playback-small, ON, 9",
        "playback-clean-small, ON, 0",
        "playback-tight-small, ON, 1",
        "playback-wide-small, ON, 2"
    })
    void findsTheExpectedSetsAndOneFindingForEachDefect(String name, SearchOptions.Packing packing, int defectCount)
            throws InterruptedException {
        assertThat(runCampaign(name, packing).getFindings()).hasSize(defectCount);
    }

    @Test
    void playbackNeedsFewerExperimentsThanItHasInjectionPoints() throws InterruptedException {
        Search search = runCampaign("playback", SearchOptions.Packing.ON);

        assertThat(search.getFindings()).hasSize(9);
        assertThat(search.getRequestClasses()).hasSize(8);
        assertThat(search.getExperimentCount()).isLessThanOrEqualTo(1500);
        assertThat(search.getProgress().roundCount()).isLessThanOrEqualTo(20);
    }

    private static Search runCampaign(String name, SearchOptions.Packing packing) throws InterruptedException {
        Mesh mesh = ExampleFiles.readMesh(name);
        Target target = new Emulator(mesh);
        Search search = new Search(
                new OptionsBuilder(mesh.requests(), 3).setPacking(packing).build(), Search.UNLIMITED_EXPERIMENTS);

        new ParallelCampaign(search, () -> target, 0)
                .runToEnd(
                        ParallelCampaign.Schedule.LOCK_STEP,
                        THREAD_COUNT,
                        running -> assertThat(running.getNotices()).isEmpty());

        assertThat(search.getStatus()).isEqualTo(Search.Status.COMPLETE);
        assertThat(search.streamFailingSets(1, 0).map(FailingSet::faults).toList())
                .isEqualTo(ExampleFiles.readExpectedSets(name, 3));
        SearchAssertions.assertFindingsReplay(search, target);
        SearchAssertions.assertAnswerFitsRuns(search);
        return search;
    }
}
