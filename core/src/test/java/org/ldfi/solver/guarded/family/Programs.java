package org.ldfi.solver.guarded.family;

import java.util.Arrays;
import java.util.List;
import org.ldfi.differential.OptionsBuilder;
import org.ldfi.differential.ParallelCampaign;
import org.ldfi.lineage.graph.Lineage;
import org.ldfi.lineage.graph.proto.LineageDelta;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.model.Fault;
import org.ldfi.model.SpanExports;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.guarded.family.Family.Factor;

/** Compiles the lineage of small meshes, with one class for each request. */
final class Programs {
    private Programs() {}

    /** Runs a campaign, and returns a program for each version of its lineage. */
    static List<Program> compileVersions(Mesh mesh, int maxFaults) throws InterruptedException {
        SearchOptions options = new OptionsBuilder(mesh.requests(), maxFaults)
                .setPacking(SearchOptions.Packing.OFF)
                .build();
        Search search = new Search(options, Search.UNLIMITED_EXPERIMENTS);
        Emulator emulator = new Emulator(mesh);
        new ParallelCampaign(search, () -> emulator, 0).runToEnd(ParallelCampaign.Schedule.LOCK_STEP, 1, unused -> {});
        Lineage lineage = new Lineage(options.seeds(), options.requests(), List.of(), options.filter());
        return search.getDeltas(0, search.getLineageVersion()).stream()
                .map(delta -> {
                    lineage.mergeDelta(SolverCodec.parseMessage(LineageDelta.parser(), delta.substring(1)));
                    return new Program(
                            lineage.listDomains().get(0).graph(),
                            SpanExports.NONE,
                            options.filter(),
                            maxFaults,
                            options.requests());
                })
                .toList();
    }

    static Program compileLastVersion(Mesh mesh, int maxFaults) throws InterruptedException {
        List<Program> programs = compileVersions(mesh, maxFaults);
        return programs.get(programs.size() - 1);
    }

    /** Returns the family of all sets with {@code crashCount} crashes and {@code dropCount} drops. */
    static Family createRoot(Program program, int crashCount, int dropCount) {
        List<Factor> factors = List.of(
                new Factor(program.sharedFaults.allFaults, crashCount),
                new Factor(program.pathFaults.allFaults, dropCount));
        return new Family(
                factors.stream().filter(factor -> factor.count() > 0).toList(),
                program.getAllClasses(),
                Windows.createUnbounded(program.targetThresholdCount),
                true,
                -1,
                false,
                List.of(),
                1);
    }

    static List<Fault> listFaults(Program program, FaultTrie faults) {
        return faults.holdsSharedFaults()
                ? Arrays.stream(faults.names)
                        .mapToObj(program.sharedFaults::getFault)
                        .toList()
                : program.pathFaults.listFaults(faults);
    }
}
