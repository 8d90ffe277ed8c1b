package org.ldfi.targets.external;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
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

    public CommandFactory(ShellCommand command, Duration timeout) {
        this.command = command;
        this.timeout = timeout;
        this.buildWatch = new BuildWatch(List.of(command), List.of(), List.of());
        command.checkExists();
    }

    @Override
    public Target openTarget() {
        return new ExternalTarget(command, timeout, buildWatch, counterNames);
    }

    @Override
    public void joinCampaign(CampaignContext campaign) {
        counterNames.joinCampaign(campaign);
    }

    @Override
    public Optional<BuildWatch> getBuildWatch() {
        return Optional.of(buildWatch);
    }
}
