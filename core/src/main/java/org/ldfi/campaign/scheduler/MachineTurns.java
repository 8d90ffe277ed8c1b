package org.ldfi.campaign.scheduler;

import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.ldfi.campaign.proto.WorkerIdentity;
import org.ldfi.solver.Task;

/** Lets one machine at a time run a target that may share state between machines, for all its campaigns among {@code queues}. */
record MachineTurns(Collection<CampaignQueue> queues, SessionTable sessions, RetryPolicy retries) {
    /** Returns whether another machine is running or stopping the target of {@code queue} or, being silent, may be. */
    boolean awaitsOtherMachine(Session session, CampaignQueue queue) {
        List<CampaignQueue> targetQueues = listQueuesWithTurns(queue);
        return !targetQueues.isEmpty()
                && (sessions.streamMembers()
                                .anyMatch(member -> isOtherMachine(member, session) && !sessions.isLiveWorker(member))
                        || sessions.getSessions().stream()
                                .anyMatch(other -> isOtherMachine(other.identity, session)
                                        && (other.activeTargetNames.contains(getTargetName(queue))
                                                || targetQueues.stream().anyMatch(other::holdsExperiment))));
    }

    /**
     * Returns which tasks of {@code queue} may extend the turn of {@code session}. While a finding or a verdict awaits a run on another
     * machine, the only such experiments are confirmations, so two machines never wait for each other.
     */
    Predicate<TaskEntry> createTaskFilter(Session session, CampaignQueue queue) {
        boolean mustYield = listQueuesWithTurns(queue).stream().anyMatch(other -> needsOtherMachine(session, other));
        return entry -> !mustYield || !(entry.task instanceof Task.Run) || entry.findWitness() != null;
    }

    private boolean needsOtherMachine(Session session, CampaignQueue queue) {
        List<TaskEntry> confirmations = queue.listConfirmations();
        return sessions.streamLiveSessions()
                .filter(other -> isOtherMachine(other.identity, session) && other.findTargetFailures(queue) == null)
                .anyMatch(other -> (queue.isComplete() && other.needsControlRun(queue))
                        || confirmations.stream().anyMatch(entry -> retries.isEligible(other, entry)));
    }

    private static boolean isOtherMachine(WorkerIdentity worker, Session session) {
        return !worker.getMachine().equals(session.identity.getMachine());
    }

    private static String getTargetName(CampaignQueue queue) {
        return queue.campaign.getDefinition().getTarget().getName();
    }

    /** Returns the queues with the target of {@code queue}, or none if its machines need no turns. */
    private List<CampaignQueue> listQueuesWithTurns(CampaignQueue queue) {
        if (!queue.campaign.needsTargetChecks()) {
            return List.of();
        }
        List<CampaignQueue> targetQueues = queues.stream()
                .filter(other -> other.campaign.needsTargetChecks()
                        && getTargetName(other).equals(getTargetName(queue)))
                .toList();
        return targetQueues.stream()
                        .anyMatch(other -> other.campaign.getDiscoveries().needsOneMachine())
                ? targetQueues
                : List.of();
    }
}
