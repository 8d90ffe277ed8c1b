package org.ldfi.targets.external;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.ldfi.model.CampaignContext;
import org.ldfi.model.CounterNameCheck;
import org.ldfi.model.Target;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.build.BuildWatch;

/** Opens processes of one target command. */
public final class CommandFactory implements TargetFactory {
    private final ShellCommand command;
    private final Duration timeout;
    private final BuildWatch buildWatch;
    private final CounterNameCheck counterNames = new CounterNameCheck();
    private final SecondAnswerCheck secondAnswers = new SecondAnswerCheck();
    private final RetainedStateCheck retainedState =
            new RetainedStateCheck(() -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    private final Set<ExternalTarget> targets = ConcurrentHashMap.newKeySet();

    public CommandFactory(ShellCommand command, Duration timeout) {
        this.command = command;
        this.timeout = timeout;
        this.buildWatch = new BuildWatch(List.of(command), List.of(), List.of());
        command.checkExists();
    }

    @Override
    public Target openTarget() {
        targets.removeIf(ExternalTarget::isClosed);
        ExternalTarget target =
                new ExternalTarget(command, timeout, buildWatch, counterNames, secondAnswers, retainedState);
        targets.add(target);
        return target;
    }

    @Override
    public void joinCampaign(CampaignContext campaign) {
        counterNames.joinCampaign(campaign);
        secondAnswers.joinCampaign(campaign);
        retainedState.joinCampaign();
    }

    @Override
    public boolean needsVerification() {
        return true;
    }

    @Override
    public boolean isVerificationOptional() {
        return true;
    }

    /** No further experiment would read a second answer to the last experiment of a process. */
    @Override
    public void verifyAnswers() {
        targets.stream().map(ExternalTarget::readRemainingOutput).toList().forEach(CompletableFuture::join);
    }

    @Override
    public Optional<BuildWatch> getBuildWatch() {
        return Optional.of(buildWatch);
    }
}
