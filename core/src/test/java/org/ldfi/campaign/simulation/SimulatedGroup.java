package org.ldfi.campaign.simulation;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.ClientService;
import org.ldfi.campaign.GroupSubmitter;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.GroupDefinition;

/** A campaign with parts, and the real client for it. Each of its calls runs the simulation until it is answered. */
record SimulatedGroup(CampaignClient client, GroupDefinition definition, List<CampaignDefinition> parts) {
    private static final long CALL_TIMEOUT_MS = 600_000;

    static SimulatedGroup create(SimulatedCluster cluster, String key, List<CampaignDefinition> parts) {
        GroupDefinition definition = GroupDefinition.newBuilder()
                .setKey(key)
                .setIdentity("identity of " + parts.size())
                .setPartCount(parts.size())
                .setManifest("manifest")
                .build();
        return new SimulatedGroup(createClient(cluster), definition, parts);
    }

    static CampaignClient createClient(SimulatedCluster cluster) {
        return new CampaignClient((ClientService) Proxy.newProxyInstance(
                ClientService.class.getClassLoader(),
                new Class<?>[] {ClientService.class},
                (proxy, method, request) -> {
                    CompletableFuture<?> reply = cluster.client.callUntilAnswered(coordinator -> {
                        try {
                            return (CompletableFuture<?>) method.invoke(coordinator, request);
                        } catch (ReflectiveOperationException exception) {
                            throw new IllegalStateException(exception);
                        }
                    });
                    cluster.simulator.runUntil(reply::isDone, CALL_TIMEOUT_MS);
                    return reply;
                }));
    }

    GroupSubmitter createSubmitter(boolean resumes) {
        return new GroupSubmitter(client, definition, resumes);
    }

    /** Returns the campaign id of part 0. */
    long submitAllParts(boolean resumes) {
        return createSubmitter(resumes).submitAllParts(parts).getCampaignId();
    }
}
