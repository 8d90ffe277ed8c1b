package org.ldfi.campaign.scheduler;

import java.util.Set;
import org.ldfi.solver.Task;

/** The scheduling state of a task that is open, or that was closed while a worker still holds it. */
final class TaskEntry {
    final CampaignQueue queue;
    final Task task;
    /** The workers that hold a lease. */
    int holderCount;
    /** The reports that are being committed. */
    int pendingReportCount;

    long lastLeaseMs;
    boolean closed;
    /** The workers that died while they held this solver job. */
    Set<String> lostWorkerIds = Set.of();

    TaskEntry(CampaignQueue queue, Task task) {
        this.queue = queue;
        this.task = task;
    }
}
