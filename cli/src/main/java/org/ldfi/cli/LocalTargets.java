package org.ldfi.cli;

import java.util.Map;
import java.util.function.Supplier;
import org.ldfi.campaign.TargetProvider;
import org.ldfi.model.CampaignContext;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;
import org.ldfi.targets.TargetFactory;

/** The targets of an embedded campaign. Closing them leaves {@code factory} open, for the reports. */
public record LocalTargets(TargetFactory factory, Supplier<Target> opener) implements TargetProvider.Factory {
    @Override
    public Target openTarget() {
        return opener.get();
    }

    @Override
    public void joinCampaign(CampaignContext campaign) {
        factory.joinCampaign(campaign);
    }

    @Override
    public boolean needsVerification() {
        return factory.needsVerification();
    }

    @Override
    public boolean isVerificationOptional() {
        return factory.isVerificationOptional();
    }

    @Override
    public void verifyAnswers() throws TargetException {
        factory.verifyAnswers();
    }

    @Override
    public Map<String, String> checkBuild(boolean isUnversioned) {
        return factory.checkBuild(isUnversioned);
    }
}
