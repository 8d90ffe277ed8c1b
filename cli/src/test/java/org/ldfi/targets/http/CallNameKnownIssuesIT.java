package org.ldfi.targets.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.ldfi.ExpectedFailure;
import org.ldfi.model.Outcome;

/** The faults that another process has named, and whose call this process cannot identify. */
class CallNameKnownIssuesIT extends HttpTargetTestBase {
    @Test
    @ExpectedFailure
    void aFindingReplaysIfSeveralCallsDifferOnlyInAChangedValue() throws Exception {
        services.addService(
                "entry",
                "",
                call -> Math.max(
                        services.forwardCall(call, "a/days/20010210"), services.forwardCall(call, "a/days/20010211")));
        services.addService("a", "", call -> 200);

        assertThat(judgeFault("error:a.post.days.20010203@1")).isEqualTo(Outcome.VIOLATION);
    }

    @Test
    @ExpectedFailure
    void theFaultOfACallThatOnlyAnotherWorkerMakesDoesNotPassAtASimilarCall() throws Exception {
        // The other worker's entry service also reads page 2.
        services.addService("entry", "", call -> {
            services.forwardCall(call, "a/items?page=1");
            return 200;
        });
        services.addService("a", "", call -> 200);

        assertThat(judgeFault("error:a.post.items.page=2@1")).isNotEqualTo(Outcome.PASS);
    }

    private Outcome judgeFault(String fault) throws Exception {
        return judgeEvidence(runExperiment(services.createFactory("path: /", "repeats: 1"), fault), fault);
    }
}
