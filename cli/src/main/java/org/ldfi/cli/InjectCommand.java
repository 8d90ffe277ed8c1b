package org.ldfi.cli;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.CheckedEvidence;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.lineage.InjectionPoints;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;
import org.ldfi.model.NearestName;
import org.ldfi.model.Request;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;
import org.ldfi.model.TraceNode;
import org.ldfi.report.text.Formats;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.TargetSpec;
import org.ldfi.targets.external.EvidenceWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "inject", description = "Run one experiment and print its evidence as JSON.")
final class InjectCommand extends Subcommand {
    @Mixin
    private TargetOptions targetOptions;

    @Option(names = "--fault", paramLabel = "ID", description = "A fault to inject, such as crash:cdn.0. Repeatable.")
    private List<Fault> faults = List.of();

    @Option(
            names = "--seed",
            paramLabel = "S",
            description = "The routing seed. Default: 1, or 0 for a mesh of version 2.")
    private @Nullable Long seed;

    @Mixin
    private RequestsOption requestsOption;

    @Mixin
    private RequestSelector requestSelector;

    @Override
    public Integer call() throws TargetException {
        TargetSpec spec = targetOptions.readSpec();
        faults.forEach(fault -> spec.getOfferedKinds().checkKind(fault.kind()));
        try (TargetFactory factory = targetOptions.createFactory(spec);
                Target target = factory.openTarget()) {
            faults.forEach(factory::checkFault);
            Request request = requestSelector.selectRequest(requestsOption.readRequests(factory.getRequests()));
            long defaultSeed = spec instanceof TargetSpec.MeshText mesh
                    ? mesh.parseMesh().getDefaultSeeds().get(0)
                    : 1;
            Experiment experiment = new Experiment(seed == null ? defaultSeed : seed, request, new FaultSet(faults));
            Evidence evidence = target.run(experiment);
            getOut().println(EvidenceWriter.toJson(1, evidence));

            CheckedEvidence checked = EvidenceChecker.checkEvidence(experiment, evidence);
            TraceNode root = checked.getCompleteRoot();
            if (root != null) {
                reportUnreachedFaults(InjectionPoints.collectPoints(root, fault -> true), evidence.notes() != null);
            }
            getErr().println("Outcome: " + describeJudgement(checked.judgement()));
            return ExitCode.OK;
        }
    }

    static String describeJudgement(Judgement judgement) {
        return judgement.outcome().getLabel()
                + (judgement.reason().isEmpty() ? "" : " (" + Formats.sanitizeText(judgement.reason()) + ")");
    }

    private void reportUnreachedFaults(Set<Fault> points, boolean hidesRefusals) {
        for (Fault fault : faults) {
            // No proxy sees a refused connection.
            boolean isHidden = hidesRefusals && (fault.kind() == FaultKind.CRASH || fault.kind() == FaultKind.OUTAGE);
            if (!points.contains(fault) && !isHidden) {
                List<String> ids = points.stream()
                        .filter(point -> point.kind() == fault.kind())
                        .map(Fault::getId)
                        .toList();
                getErr().println("The run did not reach " + fault + ", which had no effect"
                        + Formats.sanitizeText(NearestName.formatHint(fault.getId(), ids)));
            }
        }
    }
}
