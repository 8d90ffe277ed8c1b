package org.ldfi.targets.http;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.ldfi.model.TargetException;
import org.ldfi.targets.http.CopyPool.Lease;
import org.ldfi.targets.http.RunExecutor.DisturbedRunException;

/** Repeats a {@link WatchGroup} in which something has failed. The faults of other sets explain a failure only if it recurs with them. */
final class WatchRepeater {
    private WatchRepeater() {}

    /** Returns the result of each of {@code watches}; {@code isWholeSystem} is as in {@link WatchGroup#performWatches}. */
    static List<WatchResult> performWatches(TestBed bed, Lease lease, List<Watch> watches, boolean isWholeSystem)
            throws DisturbedRunException, TargetException, IOException, InterruptedException {
        List<WatchResult> firstResults = new WatchGroup(bed, lease, watches).performWatches(isWholeSystem);
        if (firstResults.stream().noneMatch(WatchRepeater::isSuspectedOfFailure)) {
            return firstResults;
        }
        List<WatchResult> results = new ArrayList<>();
        for (int count = 0;
                count < RepeatPolicy.MAJORITY_RUN_COUNT && results.stream().noneMatch(WatchRepeater::hasFailure);
                count++) {
            results = new WatchGroup(bed, lease, watches).performWatches(true);
        }
        for (int index = 0; index < watches.size(); index++) {
            if (firstResults.get(index) instanceof WatchResult.Suspected suspected
                    && suspected.failure() != null
                    && suspected.isCausedByGroup()
                    && results.get(index) instanceof WatchResult.Passed passed) {
                results.set(index, new WatchResult.Unexplained(passed.run().withFailure(suspected.failure())));
            }
        }
        return results;
    }

    private static boolean hasFailure(WatchResult result) {
        return result instanceof WatchResult.Failed || isSuspectedOfFailure(result);
    }

    private static boolean isSuspectedOfFailure(WatchResult result) {
        return result instanceof WatchResult.Suspected suspected && suspected.failure() != null;
    }
}
