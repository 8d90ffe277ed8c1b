package org.ldfi.solver.inferred;

import java.util.List;
import java.util.function.Supplier;
import org.ldfi.differential.DifferentialCase;
import org.ldfi.differential.OptionsBuilder;
import org.ldfi.differential.OracleAnswers;
import org.ldfi.differential.SimulatedCampaign;
import org.ldfi.mesh.emulator.PlainEmulator;
import org.ldfi.model.Request;
import org.ldfi.model.Target;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;

/** One campaign with plain evidence and forced inference, on a hostile mesh or random programs, and under an adversarial schedule. */
public final class InferredCase {

    private InferredCase() {}

    /** Every fifth case has races or further kinds of fault. */
    public static DifferentialCase generateCase(long seed) {
        DifferentialCase generated =
                seed % 5 == 4 ? DifferentialCase.generateExtendedCase(3 * seed) : DifferentialCase.generateCase(seed);
        return generated.withMode(SearchOptions.Mode.INFERRED);
    }

    /** Returns the finished search, or throws an {@link AssertionError} if its complete sizes differ from the oracle's. */
    public static Search checkCase(long seed) {
        DifferentialCase generated = generateCase(seed);
        Target target = new PlainEmulator(generated.mesh(), 0);

        return checkTarget(
                target,
                generated.options(),
                () -> OracleAnswers.ofMesh(generated.mesh(), generated.options()),
                seed,
                generated::describeCase);
    }

    /** The same, on the first system of random {@link HandlerProgram}s from {@code seed} that passes without faults. */
    public static Search checkPrograms(long seed) {
        ProgramTarget target = ProgramTarget.generateTarget(seed);
        SearchOptions options = new OptionsBuilder(List.of(Request.EMPTY), 3)
                .setMode(SearchOptions.Mode.INFERRED)
                .build();
        return checkTarget(target, options, () -> new OracleAnswers(target, options), seed, target::toString);
    }

    private static Search checkTarget(
            Target target,
            SearchOptions options,
            Supplier<OracleAnswers> oracle,
            long seed,
            Supplier<String> description) {
        Search search = new Search(options, Search.UNLIMITED_EXPERIMENTS);
        try {
            new SimulatedCampaign(search, () -> target, seed).runToEnd(unused -> {});
            oracle.get().assertEqualSets(search);
        } catch (RuntimeException | AssertionError failure) {
            throw new AssertionError("case " + seed + ": " + failure + "\n" + description.get(), failure);
        }
        return search;
    }
}
