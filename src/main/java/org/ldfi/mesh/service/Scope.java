package org.ldfi.mesh.service;

import java.util.List;

/**
 * The context that the activities of one handler, or of the client, share.
 *
 * @param attemptId the attempt that the handler serves, or {@link RequestMessage#NO_ATTEMPT}
 * @param callSites indexed by {@link CallPlan}'s call index
 */
record Scope(ServiceHost host, int serviceIndex, int attemptId, List<CallSite> callSites) {}
