package org.ldfi.cli;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import org.ldfi.cli.report.PartBaselines;
import org.ldfi.importer.MeshAssumptions;
import org.ldfi.mesh.CampaignPart;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.PartSelection;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Request;
import org.ldfi.model.ScopeLimit;
import org.ldfi.model.TargetException;
import org.ldfi.report.store.PartsManifest;
import org.ldfi.solver.SearchOptions;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.TargetSpec;

/**
 * The searches of a campaign on several flows, scopes or given faults.
 *
 * @param limits what the mesh file has and no search tests
 */
record PartPlan(String sourceName, List<Search> searches, List<ScopeLimit> limits) {
    private static final int MAX_NAME_LENGTH = 120;
    private static final Pattern NON_YAML_CHARACTER =
            Pattern.compile("[\\x7f-\\x9f\\u2028\\u2029\\ufeff\\ufffe\\uffff\\p{Cs}]");

    /** @param spec unless the mesh is registered, one with only the part's flow and the endpoints that it calls */
    record Search(PartsManifest.Part part, TargetSpec.MeshText spec, SearchOptions options) {}

    /**
     * Leaves out each part whose runs pass and reach no injection point, unless all of its scope's parts are such. Such a
     * part runs on the requests of its open findings in {@code baselines} too, since it could otherwise neither rerun nor pass them on.
     *
     * @param isRegistered whether the workers have {@code file}, whose digest they check; every part then runs the whole of it
     */
    static PartPlan create(
            TargetSpec.MeshText file,
            boolean isRegistered,
            PartSelection selection,
            CampaignOptions campaignOptions,
            RequestsOption requestsOption,
            PartBaselines baselines,
            ToIntFunction<TargetFactory> workerCounter) {
        List<CampaignPart> parts = selection.listParts();
        List<Request> commonRequests = requestsOption.readRequests(List.of());
        List<Search> searches = new ArrayList<>();
        List<Search> emptySearches = new ArrayList<>();
        Set<String> usedNames = new HashSet<>();
        Map<@Nullable String, TargetSpec.MeshText> specsByFlow = new HashMap<>();
        MeshAssumptions assumptions = new MeshAssumptions(file.text());
        for (CampaignPart part : parts) {
            TargetSpec.MeshText spec = specsByFlow.computeIfAbsent(
                    part.getFlowName(), name -> isRegistered ? file : extractFlow(file, part.mesh(), assumptions));
            try (TargetFactory factory = spec.createFactory()) {
                PartsManifest.Part listedPart = createPart(part, usedNames);
                int siblingCount = (int) parts.stream()
                        .filter(other -> Objects.equals(other.getFlowName(), part.getFlowName()))
                        .count();
                Function<List<Request>, Search> searchFactory = requests -> new Search(
                        listedPart,
                        spec,
                        campaignOptions.toSearchOptions(
                                spec,
                                part.filter(),
                                part.maxFaults(),
                                part.maxCrashes(),
                                siblingCount,
                                requests,
                                workerCounter.applyAsInt(factory)));
                Search search = searchFactory.apply(commonRequests.isEmpty() ? factory.getRequests() : commonRequests);
                boolean hasPoints = CampaignSize.hasPoints(factory, search.options());
                List<Request> openRequests = hasPoints ? List.of() : baselines.listOpenRequests(listedPart.toKey());
                if (!openRequests.isEmpty()) {
                    search = searchFactory.apply(
                            Stream.concat(search.options().requests().stream(), openRequests.stream())
                                    .toList());
                    hasPoints = CampaignSize.hasPoints(factory, search.options());
                }
                (hasPoints ? searches : emptySearches).add(search);
            } catch (TargetException e) {
                throw new IllegalStateException("the emulator gave no answer", e);
            }
        }
        for (Search empty : emptySearches) {
            if (searches.stream()
                    .noneMatch(
                            search -> search.part().scope().equals(empty.part().scope()))) {
                throw CampaignSize.createNoPointsError(empty.options());
            }
        }

        List<ScopeLimit> limits = new ArrayList<>(file.parseDocument().listLimits(parts));
        MeshFile.findImportLimit(file.text()).ifPresent(limit -> limits.add(0, limit));
        limits.addAll(file.parseDocument().listUncalledEndpointLimits());
        if (!emptySearches.isEmpty()) {
            List<String> names =
                    emptySearches.stream().map(search -> search.part().name()).toList();
            limits.add(new ScopeLimit(
                    "empty-parts",
                    String.join(",", names),
                    "the parts that have no injection point in scope: " + String.join(", ", names)));
        }
        return new PartPlan(file.sourceName(), searches, limits);
    }

    /** The text is read as YAML, which allows some characters of a JSON string only as escapes. */
    private static TargetSpec.MeshText extractFlow(TargetSpec.MeshText file, Mesh flow, MeshAssumptions assumptions) {
        String json = NON_YAML_CHARACTER
                .matcher(MeshFile.formatJson(flow))
                .replaceAll(match -> "\\\\u%04x".formatted((int) match.group().charAt(0)));
        return new TargetSpec.MeshText(
                file.sourceName(), json + assumptions.formatComments(flow), null, file.serviceDelayMs());
    }

    /** Names differ also on a file system that ignores case. */
    private static PartsManifest.Part createPart(CampaignPart part, Set<String> usedNames) {
        String baseName = StringUtils.left(
                Stream.concat(Stream.of(part.getFlowName(), part.scopeName()), part.filter().given().stream())
                        .filter(StringUtils::isNotEmpty)
                        .collect(Collectors.joining("."))
                        .replaceAll("[^\\w.-]", "-")
                        .replaceAll("^-|\\.$", "_"),
                MAX_NAME_LENGTH);
        String name = baseName;
        for (int number = 2; !usedNames.add(name.toLowerCase(Locale.ROOT)); number++) {
            name = baseName + "-" + number;
        }
        Mesh.Flow flow = part.mesh().flow();
        return new PartsManifest.Part(
                name,
                part.getFlowName(),
                flow == null ? null : flow.owner(),
                part.scopeName(),
                part.filter().given());
    }
}
