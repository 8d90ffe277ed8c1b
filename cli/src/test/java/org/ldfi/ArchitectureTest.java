package org.ldfi;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.time.Clock;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
    private static final JavaClasses MAIN_CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .withImportOption(location -> !location.contains("-tests.jar"))
            .importPackages("org.ldfi");
    private static final String SERVICES_PACKAGE = "org.ldfi.targets.services";
    private static final String[] ALL_LAYERS = toPackages(
            "model mesh oracle lineage solver campaign files meshfile targets cluster api report importer cli");
    private static final String[] PURE_LAYERS = toPackages("model mesh oracle lineage solver campaign");

    /** A layer may use the layers that it names and, through them, the layers that those use. */
    @ParameterizedTest
    @CsvSource({
        "model, model",
        "mesh, model",
        "oracle, model",
        "lineage, model",
        "solver, model lineage",
        "campaign, model lineage solver",
        "files, model",
        "meshfile, model mesh",
        "targets, model lineage mesh meshfile files",
        "cluster, model lineage solver campaign mesh meshfile files targets",
        "api, model lineage solver campaign files cluster",
        "report, model lineage solver campaign files",
        "importer, model mesh meshfile report",
    })
    void dependenciesPointOneWay(String layer, String allowedLayers) {
        List<String> allowed = List.of(toPackages(layer + " " + allowedLayers));
        String[] forbidden = Arrays.stream(ALL_LAYERS)
                .filter(name -> !allowed.contains(name))
                .toArray(String[]::new);
        noClasses()
                .that()
                .resideInAnyPackage(toPackages(layer))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(forbidden)
                .allowEmptyShould(true)
                .check(MAIN_CLASSES);
    }

    /** The package of the target itself is last, and has no suffix. */
    @Test
    void thePackagesOfRealServicesUseOnlyEarlierOnes() {
        List<String> packages = Stream.of(
                        ".proxy..",
                        ".config",
                        ".history",
                        ".checker",
                        ".naming",
                        ".process",
                        ".profile",
                        ".run",
                        ".scenario",
                        ".judge",
                        "")
                .map(suffix -> SERVICES_PACKAGE + suffix)
                .toList();
        classes()
                .that()
                .resideInAPackage(SERVICES_PACKAGE + "..")
                .should()
                .resideInAnyPackage(packages.toArray(String[]::new))
                .check(MAIN_CLASSES);
        for (int index = 1; index < packages.size(); index++) {
            noClasses()
                    .that()
                    .resideInAPackage(packages.get(index - 1))
                    .should()
                    .dependOnClassesThat()
                    .resideInAnyPackage(packages.subList(index, packages.size()).toArray(String[]::new))
                    .check(MAIN_CLASSES);
        }
    }

    @Test
    void noCycleAmongTheFilesOfRealServicesHasOverTenMembers() {
        Map<String, Set<String>> usedFilesByFile = new HashMap<>();
        for (JavaClass type : MAIN_CLASSES.that(resideInAPackage(SERVICES_PACKAGE + ".."))) {
            type.getDirectDependenciesFromSelf()
                    .forEach(dependency -> usedFilesByFile
                            .computeIfAbsent(getFileName(type), name -> new HashSet<>())
                            .add(getFileName(dependency.getTargetClass())));
        }
        // Warshall's transitive closure.
        usedFilesByFile.forEach((middle, usedByMiddle) -> usedFilesByFile.values().stream()
                .filter(used -> used.contains(middle))
                .forEach(used -> used.addAll(usedByMiddle)));

        assertThat(usedFilesByFile)
                .isNotEmpty()
                .allSatisfy((file, usedFiles) -> assertThat(usedFiles)
                        .filteredOn(other ->
                                usedFilesByFile.getOrDefault(other, Set.of()).contains(file))
                        .hasSizeLessThanOrEqualTo(10));
    }

    private static String getFileName(JavaClass type) {
        return type.getName().split("\\$", 2)[0];
    }

    @Test
    void everyClassBelongsToALayer() {
        classes().should().resideInAnyPackage(ALL_LAYERS).check(MAIN_CLASSES);
    }

    @Test
    void coreLayersUseNoSocketsOrDisks() {
        noClasses()
                .that()
                .resideInAnyPackage(PURE_LAYERS)
                .should()
                .dependOnClassesThat()
                .haveNameMatching("(java\\.net|java\\.nio\\.(file|channels)|io\\.grpc|org\\.apache\\.ratis)\\..*"
                        + "|java\\.io\\.(File.*|RandomAccessFile)")
                .check(MAIN_CLASSES);
    }

    @Test
    void coreLayersReadNoWallClock() {
        noClasses()
                .that()
                .resideInAnyPackage(PURE_LAYERS)
                .should()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(Instant.class, "now")
                .orShould()
                .callMethod(Clock.class, "systemUTC")
                .check(MAIN_CLASSES);
    }

    private static String[] toPackages(String layers) {
        return Arrays.stream(layers.split(" "))
                .map(layer -> "org.ldfi." + layer + "..")
                .toArray(String[]::new);
    }
}
