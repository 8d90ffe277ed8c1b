package org.ldfi.cluster.node;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.ldfi.campaign.TargetProvider;
import org.ldfi.campaign.proto.PinnedTarget;
import org.ldfi.cluster.config.MeshHostRegistry;
import org.ldfi.cluster.config.TargetRegistry;
import org.ldfi.model.CampaignContext;
import org.ldfi.model.InputException;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.TargetSpec;

/** Opens a campaign's target from the {@link TargetSpec} that {@code resolver} returns, and checks its digest. */
public record SpecTargetProvider(Function<PinnedTarget, TargetSpec> resolver, MeshHostRegistry meshHosts)
        implements TargetProvider {
    /** Returns the provider of a cluster's workers: a campaign may carry a mesh, but names every other target. */
    public static SpecTargetProvider forCluster(TargetRegistry registry) {
        return new SpecTargetProvider(
                target -> {
                    if (target.getSpecification().isEmpty()) {
                        return registry.findCurrentSpec(target.getName())
                                .orElseThrow(
                                        () -> new InputException(
                                                "target '" + target.getName()
                                                        + "' is not registered; run 'ldfi cluster register-target' on the workers' machines"));
                    }
                    return parseCarriedSpec(target);
                },
                new MeshHostRegistry(registry.directory()));
    }

    /** Returns the specification in {@code target}, which must not run commands. */
    static TargetSpec parseCarriedSpec(PinnedTarget target) {
        TargetSpec spec = TargetSpec.fromJson(target.getSpecification());
        if (spec.runsCommands()) {
            throw new InputException("a campaign on a cluster cannot carry a command; register the target with"
                    + " 'ldfi cluster register-target' and name it with --target");
        }
        return spec;
    }

    @Override
    public Factory loadTarget(PinnedTarget target) throws TargetException {
        try {
            TargetSpec spec = resolver.apply(target);
            if (!target.getDigest().isEmpty() && !target.getDigest().equals(spec.computeDigest())) {
                throw new InputException("target '%s' has digest %s on this worker, but the campaign pins %s"
                        .formatted(target.getName(), spec.computeDigest(), target.getDigest()));
            }
            // Where the client could not pin the digest, the first result does.
            return new SpecFactory(
                    meshHosts.createFactory(spec),
                    target.getDigest().isEmpty() ? Map.of("the registration", spec.computeDigest()) : Map.of());
        } catch (InputException e) {
            throw TargetException.ofInfrastructure(String.valueOf(e.getMessage()));
        }
    }

    private record SpecFactory(TargetFactory delegate, Map<String, String> specChecksums) implements Factory {
        @Override
        public void joinCampaign(CampaignContext campaign) {
            delegate.joinCampaign(campaign);
        }

        @Override
        public boolean needsVerification() {
            return delegate.needsVerification();
        }

        @Override
        public boolean isVerificationOptional() {
            return delegate.isVerificationOptional();
        }

        @Override
        public void verifyAnswers() throws TargetException {
            delegate.verifyAnswers();
        }

        @Override
        public Map<String, String> checkBuild(boolean isUnversioned) {
            Map<String, String> checksums = new TreeMap<>(delegate.checkBuild(isUnversioned));
            checksums.putAll(specChecksums);
            return checksums;
        }

        @Override
        public Target openTarget() {
            return delegate.openTarget();
        }

        @Override
        public void close() {
            delegate.close();
        }
    }
}
