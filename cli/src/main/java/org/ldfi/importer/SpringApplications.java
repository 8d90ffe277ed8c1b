package org.ldfi.importer;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;

/** Merges Spring Boot documents in Spring's order, into the sets of properties that each service may have. */
final class SpringApplications {
    /** Captures the name, the profile and the extension of a file that Spring loads by default. */
    private static final Pattern DEFAULT_FILE =
            Pattern.compile("(bootstrap|application)(?:-(.+))?\\.(yaml|yml|properties)");

    private static final List<String> EXTENSIONS = List.of("yaml", "yml", "properties");
    /** The prefixes of Spring's properties that other programs use too. */
    private static final List<String> COMMON_PREFIXES = List.of("server", "management", "logging", "eureka");

    private static final String CONFIG_DIRECTORY = "config";

    /** @param profiles the conditions of the document, or none if it is always active */
    private record Document(
            ConfigNode node,
            List<String> declaredNames,
            List<String> profiles,
            Path directory,
            boolean isDefaultFile,
            int rank) {}

    private SpringApplications() {}

    static boolean hasResilience4j(ConfigNode document) {
        return hasPrefix(document, Resilience4jSettings.PREFIX);
    }

    static boolean isSpringDocument(ConfigNode document) {
        return hasPrefix(document, "spring") || isInDefaultFile(document);
    }

    /**
     * Returns whether {@code document} is in the file of a service in a repository of Spring Cloud Config. Its name does not suffice, since
     * an OpenAPI description or a Compose file may have that too.
     */
    static boolean isServiceFile(ConfigNode document, List<ConfigNode> documents, Set<String> serviceNames) {
        String name =
                StringUtils.substringBefore(String.valueOf(document.getFile().getFileName()), '.');
        return serviceNames.contains(MeshNames.formatName(name))
                && COMMON_PREFIXES.stream().anyMatch(prefix -> hasPrefix(document, prefix))
                && documents.stream()
                        .anyMatch(other ->
                                other.getDirectory().equals(document.getDirectory()) && isInDefaultFile(other));
    }

    private static boolean isInDefaultFile(ConfigNode document) {
        return DEFAULT_FILE
                .matcher(String.valueOf(document.getFile().getFileName()))
                .matches();
    }

    private static boolean hasPrefix(ConfigNode document, String prefix) {
        return document.getYaml().entries() != null
                && document.getYaml().asMapping().keySet().stream()
                        .anyMatch(key -> StringUtils.substringBefore(key, '.').equalsIgnoreCase(prefix));
    }

    /** A service has several sets if its files are in several directories, if their order is unknown, or if a profile may be active. */
    static Map<String, List<SpringProperties>> mergeDocuments(
            List<ConfigNode> nodes, Set<String> serviceNames, Collection<String> omissions) {
        List<Document> documents = nodes.stream()
                .map(SpringApplications::readDocument)
                .sorted(Comparator.comparingInt(Document::rank))
                .toList();
        Map<String, Map<Path, List<Document>>> documentsByOwner = new TreeMap<>();
        List<Document> unownedDocuments = new ArrayList<>();
        for (Document document : documents) {
            if (!document.profiles().isEmpty()) {
                omissions.add(
                        document.node().formatLocation()
                                + ": the properties of a Spring profile are not imported, except where the files activate it and it is less tolerant");
            }
            ConfigFiles.findOwner(document.node(), listNames(document, documents).stream(), serviceNames)
                    .ifPresentOrElse(
                            owner -> documentsByOwner
                                    .computeIfAbsent(owner, key -> new TreeMap<>())
                                    .computeIfAbsent(document.directory(), key -> new ArrayList<>())
                                    .add(document),
                            () -> unownedDocuments.add(document));
        }
        // In a repository of Spring Cloud Config, the default files apply to each service with a file beside them,
        // which overrides them.
        for (int index = unownedDocuments.size() - 1; index >= 0; index--) {
            Document shared = unownedDocuments.get(index);
            List<List<Document>> groups = documentsByOwner.values().stream()
                    .flatMap(groupsByDirectory -> Stream.ofNullable(groupsByDirectory.get(shared.directory())))
                    .filter(group -> shared.isDefaultFile()
                            && listNames(shared, documents).isEmpty())
                    .toList();
            groups.forEach(group -> group.add(0, shared));
            if (groups.isEmpty()) {
                omissions.add(ConfigFiles.describeMissingOwner(shared.node()));
            }
        }
        Map<String, List<SpringProperties>> propertiesByOwner = new TreeMap<>();
        documentsByOwner.forEach((owner, documentsByDirectory) -> {
            List<List<Document>> withSettings = documentsByDirectory.values().stream()
                    .filter(group -> group.stream().anyMatch(document -> hasResilience4j(document.node())))
                    .toList();
            propertiesByOwner.put(
                    owner,
                    (withSettings.isEmpty() ? documentsByDirectory.values() : withSettings)
                            .stream()
                                    .flatMap(SpringApplications::listAlternatives)
                                    .toList());
        });
        return propertiesByOwner;
    }

    private static Document readDocument(ConfigNode node) {
        SpringProperties properties = new SpringProperties(List.of(node));
        List<String> profiles = new ArrayList<>();
        Stream.of("spring.config.activate.on-profile", "spring.profiles")
                .forEach(name -> profiles.addAll(properties.listTexts(name)));
        properties
                .listTexts("spring.config.activate.on-cloud-platform")
                .forEach(platform -> profiles.add("!" + platform));
        Path directory = node.getDirectory();
        boolean isInConfigDirectory = directory.endsWith(CONFIG_DIRECTORY);
        Matcher file = DEFAULT_FILE.matcher(String.valueOf(node.getFile().getFileName()));
        int rank = isInConfigDirectory ? 10 : 0;
        if (file.matches()) {
            rank += EXTENSIONS.indexOf(file.group(3))
                    + (file.group(2) == null ? 0 : 100)
                    + (file.group(1).equals("bootstrap") ? 0 : 1000);
            Optional.ofNullable(file.group(2)).ifPresent(profiles::add);
        }
        return new Document(
                node,
                properties.listTexts("spring.application.name"),
                profiles,
                isInConfigDirectory ? Objects.requireNonNull(directory.getParent()) : directory,
                file.matches(),
                rank);
    }

    /** A document without a name has the only one of its file, or else of the default files beside it. */
    private static List<String> listNames(Document document, List<Document> documents) {
        return Stream.<Predicate<Document>>of(
                        other -> other.equals(document),
                        other -> other.node().getFile().equals(document.node().getFile()),
                        other -> other.isDefaultFile() && other.directory().equals(document.directory()))
                .map(filter -> documents.stream()
                        .filter(filter)
                        .flatMap(other -> other.declaredNames().stream())
                        .distinct()
                        .toList())
                .filter(names -> names.size() == 1)
                .findFirst()
                .orElse(List.of());
    }

    private static boolean mayBeActive(String condition, List<String> activeProfiles) {
        boolean isNegation = condition.startsWith("!") && StringUtils.containsNone(condition, "&|(");
        return isNegation
                ? !activeProfiles.contains(condition.substring(1).strip())
                : condition.contains("!")
                        || Stream.of(StringUtils.split(condition, " &|()")).anyMatch(activeProfiles::contains);
    }

    /** A file with another name may have the highest precedence, and so may each active profile, since the environment can reorder them. */
    private static Stream<SpringProperties> listAlternatives(List<Document> documents) {
        List<Document> unconditional = documents.stream()
                .filter(document -> document.profiles().isEmpty())
                .toList();
        SpringProperties base =
                new SpringProperties(unconditional.stream().map(Document::node).toList());
        List<String> activeProfiles = Stream.of("active", "include", "default")
                .flatMap(key -> base.listTexts("spring.profiles." + key).stream())
                .collect(Collectors.toCollection(ArrayList::new));
        List.copyOf(activeProfiles)
                .forEach(profile -> activeProfiles.addAll(base.listTexts("spring.profiles.group." + profile)));
        if (activeProfiles.isEmpty()) {
            activeProfiles.add("default");
        }
        List<Document> active = documents.stream()
                .filter(document -> document.profiles().isEmpty()
                        || document.profiles().stream().anyMatch(condition -> mayBeActive(condition, activeProfiles)))
                .toList();
        Stream<Predicate<Document>> overridingFiles = documents.stream()
                .filter(document -> !document.isDefaultFile())
                .map(document -> document.node().getFile())
                .distinct()
                .map(file -> document -> document.node().getFile().equals(file));
        Stream<Predicate<Document>> overridingProfiles = active.stream()
                .map(Document::profiles)
                .filter(profiles -> !profiles.isEmpty())
                .distinct()
                .map(profiles -> document -> document.profiles().equals(profiles));
        Stream<List<Document>> orders = Stream.concat(overridingFiles, overridingProfiles)
                .map(isLast -> active.stream()
                        .sorted(Comparator.comparing(isLast::test))
                        .toList());
        return Stream.concat(Stream.of(unconditional, active), orders)
                .distinct()
                .map(order ->
                        new SpringProperties(order.stream().map(Document::node).toList()));
    }
}
