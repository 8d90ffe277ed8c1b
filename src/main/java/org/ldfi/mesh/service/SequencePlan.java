package org.ldfi.mesh.service;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.mesh.Result;

/** Runs children in order until one fails: a handler, or a range of a handler's steps. */
final class SequencePlan extends Plan {
    private final int latencyMs;
    private final Plan[] children;
    private final RuleTable rules;

    SequencePlan(Header header, int latencyMs, List<Plan> children, RuleTable rules) {
        super(header);
        this.latencyMs = latencyMs;
        this.children = children.toArray(Plan[]::new);
        this.rules = rules;
    }

    @Override
    void start(Parent parent, int stage, int childIndex) {
        SequenceActivity activity = new SequenceActivity(parent, stage, childIndex);
        if (latencyMs == 0) {
            activity.continueAt(0);
        } else {
            activity.network.schedule(latencyMs, () -> activity.continueAt(0));
        }
    }

    private final class SequenceActivity extends Activity {
        private final @Nullable Result[] childResults = rules.createResults();
        private Result worstResult = Result.OK;

        SequenceActivity(Parent parent, int stage, int childIndex) {
            super(header, parent, stage, childIndex);
        }

        void continueAt(int index) {
            if (index < children.length) {
                startChild(children[index], index);
            } else {
                finish(rules.applyRules(childResults, worstResult));
            }
        }

        @Override
        public void acceptChildResult(int index, Result result) {
            rules.recordResult(childResults, index, result);
            if (result.isSuccess()) {
                worstResult = Result.getWorse(worstResult, result);
                continueAt(index + 1);
            } else {
                finish(rules.applyRules(childResults, Result.ERROR));
            }
        }
    }
}
