package org.ldfi.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.SubmitReply;

class CampaignClientTest {
    @Test
    void aResumeIsRepeatedWhileTheLeaderReplays() {
        AtomicInteger callCount = new AtomicInteger();
        ClientService service = (ClientService) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ClientService.class},
                (proxy, method, arguments) -> CompletableFuture.completedFuture(
                        callCount.incrementAndGet() < 4
                                ? SubmitReply.newBuilder().setIsReplaying(true).build()
                                : SubmitReply.newBuilder().setCampaignId(7).build()));

        assertThat(new CampaignClient(service, Duration.ofSeconds(60))
                        .submitOrResume(CampaignDefinition.getDefaultInstance())
                        .getCampaignId())
                .isEqualTo(7);
    }

    @Test
    @Timeout(30)
    void anExportStopsWaitingForASearchThatDoesNotEnd() {
        CampaignStatus.Builder status = CampaignStatus.newBuilder().setIsReconstructed(true);
        status.getSummaryBuilder().setStopReason(StopReason.STOP_REASON_COMPLETE);
        CampaignDefinition.Builder definition = CampaignDefinition.newBuilder();
        definition.getTargetBuilder().setSpecification("{}");
        ClientService serviceWithoutWorkers = (ClientService) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ClientService.class}, (proxy, method, arguments) -> {
                    assertThat(Thread.currentThread().isInterrupted()).isFalse();
                    return CompletableFuture.completedFuture(
                            switch (method.getName()) {
                                case "getDefinition" -> definition.build();
                                case "submitCampaign" -> {
                                    status.clear();
                                    yield SubmitReply.getDefaultInstance();
                                }
                                default -> status.build();
                            });
                });

        CampaignStatus exported =
                new CampaignClient(serviceWithoutWorkers).getExportableStatus(1, Duration.ofMillis(100));

        assertThat(CampaignClient.hasEnded(exported)).isFalse();
    }
}
