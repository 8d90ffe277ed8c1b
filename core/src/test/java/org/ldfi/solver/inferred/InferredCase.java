package org.ldfi.solver.inferred;

import java.util.List;
import java.util.function.Consumer;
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

/** A random system with plain evidence and declared promises, and the options that force inference on it. */
public record InferredCase(
        long seed, Target target, SearchOptions options, Supplier<OracleAnswers> oracle, Supplier<String> description) {
    /** Returns a hostile mesh. Every fifth has races or further kinds of fault. */
    public static InferredCase generateMesh(long seed) {
        DifferentialCase generated = (seed % 5 == 4
                        ? DifferentialCase.generateExtendedCase(3 * seed)
                        : DifferentialCase.generateCase(seed))
                .withMode(SearchOptions.Mode.INFERRED);
        return new InferredCase(
                seed,
                new PlainEmulator(generated.mesh(), 0),
                generated.options(),
                () -> OracleAnswers.ofMesh(generated.mesh(), generated.options()),
                generated::describeCase);
    }

    /** Returns a system of random {@link HandlerProgram}s. */
    public static InferredCase generatePrograms(long seed) {
        ProgramTarget target = ProgramTarget.generateTarget(seed);
        SearchOptions options = new OptionsBuilder(List.of(Request.EMPTY), 3)
                .setMode(SearchOptions.Mode.INFERRED)
                .build();
        return new InferredCase(seed, target, options, () -> new OracleAnswers(target, options), target::toString);
    }

    /** Returns a mesh for every fourth {@code seed}, and otherwise programs. */
    static InferredCase generateSystem(long seed) {
        return seed % 4 == 1 ? generateMesh(seed) : generatePrograms(seed);
    }

    /** Returns the search after an adversarial schedule, or throws an {@link AssertionError} if it differs from the oracle. */
    public Search checkSearch() {
        return checkSearch(search -> new SimulatedCampaign(search, () -> target, seed).runToEnd(unused -> {}));
    }

    /** The same, under the schedule of {@code campaign}. */
    Search checkSearch(Consumer<Search> campaign) {
        Search search = new Search(options, Search.UNLIMITED_EXPERIMENTS);
        try {
            campaign.accept(search);
            oracle.get().assertEqualSets(search);
        } catch (RuntimeException | AssertionError failure) {
            throw new AssertionError("case " + seed + ": " + failure + "\n" + description.get(), failure);
        }
        return search;
    }
}
