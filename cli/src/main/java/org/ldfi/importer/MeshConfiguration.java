package org.ldfi.importer;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;

/** Replaces observed and assumed values of a drafted mesh by configured ones. */
final class MeshConfiguration {
    /** Those that the import reads, and those that cannot change how a call fails. */
    private static final String[] KNOWN_KINDS = StringUtils.split(
            "Deployment StatefulSet HorizontalPodAutoscaler Node VirtualService DestinationRule Service ServiceAccount Namespace Secret");

    /** @param subject as in {@link MeshComments} */
    private record CallStep(String subject, TracedCall call, Map<String, Object> keys) {}

    private final Map<String, Map<String, Object>> services;
    private final Collection<String> omissions;
    private final Map<String, List<CallPolicy.Source>> applicationsByOwner = new TreeMap<>();
    private final Map<String, List<CallPolicy.Source>> proxiesByOwner = new TreeMap<>();
    private final List<ConfigNode> grpcDocuments = new ArrayList<>();
    private final Map<String, String> settingsByNotice = new TreeMap<>();

    private MeshConfiguration(Map<String, Object> mesh, Collection<String> omissions) {
        this.services = getChildren(mesh, "services");
        this.omissions = omissions;
    }

    /**
     * Returns the settings that no step may show exactly, by the start of their omission. Those are the
     * {@linkplain IstioRoutes#describeCallerRoutes routes that name their caller}, and the {@linkplain #formatNotice settings of each call}.
     */
    static Map<String, String> applyDocuments(
            Map<String, Object> mesh, TraceProfile traces, List<ConfigNode> documents, Collection<String> omissions) {
        MeshConfiguration configuration = new MeshConfiguration(mesh, omissions);
        configuration.addDocuments(documents);
        configuration.applySources(traces, documents);
        return configuration.settingsByNotice;
    }

    /** Starts the omission for a step that combines configured settings with its traced {@code retries} or {@code timeout}. */
    static String formatNotice(String subject, String tracedSetting) {
        return subject + " has the " + tracedSetting + " of the traces, combined with the configured ";
    }

    private void addDocuments(List<ConfigNode> documents) {
        Set<Path> springFiles = documents.stream()
                .filter(SpringApplications::hasResilience4j)
                .map(ConfigNode::getFile)
                .collect(Collectors.toSet());
        List<ConfigNode> springDocuments = new ArrayList<>();
        for (ConfigNode document : documents) {
            if (document.hasKind(KNOWN_KINDS)
                    || IstioRoutes.findMeshConfig(document).isPresent()) {
                continue;
            }
            if (SpringApplications.hasResilience4j(document)) {
                springDocuments.add(document);
            } else if (GrpcSettings.isServiceConfig(document)) {
                grpcDocuments.add(document);
            } else if (EnvoySettings.isBootstrap(document)) {
                EnvoySettings envoy = new EnvoySettings(document, services.keySet(), omissions);
                envoy.findOwner()
                        .ifPresent(owner -> proxiesByOwner
                                .computeIfAbsent(owner, key -> new ArrayList<>())
                                .add(envoy));
            } else if (document.findText("kind").isPresent()) {
                omissions.add("the resources of the kind '" + MeshNames.formatName(document.getText("kind"))
                        + "' are not imported");
            } else if (SpringApplications.isSpringDocument(document)
                    || SpringApplications.isServiceFile(document, documents, services.keySet())) {
                springDocuments.add(document);
            } else {
                omissions.add(document.formatLocation()
                        + ": this is no configuration of Kubernetes, Istio, Envoy, gRPC or Resilience4j");
                // It may define a variable of the other documents in its file.
                if (springFiles.contains(document.getFile())) {
                    springDocuments.add(document);
                }
            }
        }
        SpringApplications.mergeDocuments(springDocuments, services.keySet(), omissions)
                .forEach((owner, alternatives) -> applicationsByOwner.put(
                        owner,
                        alternatives.stream()
                                .<CallPolicy.Source>map(properties ->
                                        new Resilience4jSettings(properties, services.keySet(), omissions))
                                .toList()));
    }

    private void applySources(TraceProfile traces, List<ConfigNode> documents) {
        List<CallStep> steps = listCallSteps(traces);
        KubernetesCluster cluster = new KubernetesCluster(documents, services.keySet(), omissions);
        KubernetesSettings workloads = new KubernetesSettings(cluster, documents, services, omissions);
        IstioSettings istio = new IstioSettings(documents, cluster, workloads, services, omissions);
        GrpcSettings grpc = new GrpcSettings(grpcDocuments, cluster, services.keySet(), omissions);
        istio.detectSidecars(steps.stream().map(CallStep::call).toList(), traces.sidecarsByService());
        Map<String, Set<Map<String, String>>> subsetsByService = new HashMap<>();
        steps.forEach(step -> subsetsByService
                .computeIfAbsent(step.call().callee().service(), key -> new LinkedHashSet<>())
                .addAll(istio.listSubsetLabels(step.call())));
        services.keySet()
                .forEach(name -> workloads.applyWorkloads(
                        name,
                        subsetsByService.containsKey(name)
                                ? subsetsByService.get(name)
                                : cluster.listSelectors(name, Set.of(), Map.of())
                                        .toList()));
        steps.forEach(step -> workloads.applyPartialSelector(step.call()));
        for (CallStep step : steps) {
            String caller = step.call().caller();
            // A request passes the tools in this order.
            applyTools(
                    step,
                    List.of(
                            applicationsByOwner.getOrDefault(caller, List.of()),
                            List.of(grpc),
                            proxiesByOwner.getOrDefault(caller, List.of()),
                            List.of(istio)));
        }
        Stream.of(applicationsByOwner.values(), proxiesByOwner.values(), List.of(List.of(grpc, istio)))
                .flatMap(Collection::stream)
                .flatMap(List::stream)
                .forEach(CallPolicy.Source::reportUnusedSettings);
        settingsByNotice.putAll(istio.describeCallerRoutes());
    }

    /** Each item of {@code tools} has the configurations of one tool, of which the caller has one. */
    private void applyTools(CallStep step, List<List<CallPolicy.Source>> tools) {
        boolean hasTracedRetries = StepValues.getNumber(step.keys(), "attempts") > 1;
        boolean hasConfiguredRetries = false;
        List<String> descriptions = new ArrayList<>();
        for (List<CallPolicy.Source> sources : tools) {
            List<List<CallPolicy>> alternatives = sources.stream()
                    .map(source -> source.listPolicies(step.call()))
                    .toList();
            List<CallPolicy> policies =
                    new ArrayList<>(alternatives.stream().flatMap(List::stream).toList());
            if (!policies.isEmpty() && alternatives.contains(List.<CallPolicy>of())) {
                policies.add(new CallPolicy(policies.get(0).origin));
            }
            PolicyAlternatives.applyPolicies(step.keys(), policies, omissions);
            hasConfiguredRetries |= policies.stream().anyMatch(policy -> policy.attemptCount > 1);
            if (!policies.isEmpty()) {
                descriptions.add(policies.stream()
                        .map(CallPolicy::describeSettings)
                        .distinct()
                        .sorted()
                        .collect(Collectors.joining(" or ")));
            }
        }
        String settings = descriptions.isEmpty() ? "{}" : String.join(" and ", descriptions);
        boolean hasTracedTimeout = StepValues.isObserved(step.keys(), "timeout_ms")
                || (StepValues.isObserved(step.keys(), "deadline_ms")
                        && StepValues.getNumber(step.keys(), "deadline_ms") > 0);
        addSettings(formatNotice(step.subject(), "retries"), settings, hasTracedRetries && hasConfiguredRetries);
        addSettings(formatNotice(step.subject(), "timeout"), settings, hasTracedTimeout && !descriptions.isEmpty());
    }

    private void addSettings(String notice, String settings, boolean isCombined) {
        settingsByNotice.put(notice, settings);
        if (isCombined) {
            omissions.add(notice + settings);
        }
    }

    /** A broker's calls of its consumers have no traced requests, and no configuration. */
    private List<CallStep> listCallSteps(TraceProfile traces) {
        List<CallStep> steps = new ArrayList<>();
        services.forEach((caller, service) -> getChildren(service, "endpoints").forEach((name, endpoint) -> {
            EndpointId id = new EndpointId(caller, name);
            Map<String, Map<String, Object>> stepsByName = new LinkedHashMap<>();
            MeshOverrides.collectSteps(endpoint.getOrDefault("steps", List.of()), stepsByName);
            stepsByName.forEach((stepName, step) -> {
                if (step.get("call") instanceof String target) {
                    EndpointId callee = MeshDrafter.parseCallee(target);
                    EndpointProfile.CallProfile call = Objects.requireNonNull(
                                    traces.endpoints().get(id))
                            .callsByCallee
                            .get(callee);
                    if (call != null) {
                        steps.add(new CallStep(
                                MeshComments.formatSubject(id.toString(), stepName),
                                call.requests.createCall(caller, callee),
                                step));
                    }
                }
            });
        }));
        return steps;
    }

    @SuppressWarnings("unchecked")
    static Map<String, Map<String, Object>> getChildren(Map<String, Object> parent, String key) {
        return (Map<String, Map<String, Object>>) Objects.requireNonNull(parent.get(key));
    }
}
