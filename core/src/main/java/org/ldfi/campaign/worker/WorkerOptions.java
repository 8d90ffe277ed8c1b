package org.ldfi.campaign.worker;

import java.util.Map;
import org.ldfi.model.InputException;

/**
 * The settings of a worker.
 *
 * @param workerId unique in the cluster, and stable across restarts
 * @param machine the id of the worker's machine; a failure is confirmed on another machine if there is one
 * @param slotCount how many tasks run at once
 * @param labels shown in the cluster's status, such as the host and the process id
 */
public record WorkerOptions(String workerId, String machine, int slotCount, Map<String, String> labels) {
    public WorkerOptions {
        if (workerId.isEmpty() || slotCount < 1) {
            throw new InputException("a worker needs an id and at least 1 slot; the id is '" + workerId
                    + "' and the slot count is " + slotCount);
        }
        labels = Map.copyOf(labels);
    }
}
