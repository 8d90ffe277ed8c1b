package org.ldfi.simulation;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.security.CodeSource;
import java.security.ProtectionDomain;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.bytebuddy.agent.ByteBuddyAgent;
import org.jspecify.annotations.Nullable;
import org.ldfi.api.LocalCampaign;
import org.ldfi.model.Target;
import org.ldfi.simulation.ClassRewriter.Scope;
import org.ldfi.simulation.SimulationRun.InvalidUseError;

/** Applies the {@link ClassRewriter} and the {@link JdkRewriter} to the classes of this JVM. Outside a simulation, the rewritten code behaves as before. */
final class Instrumenter implements ClassFileTransformer {
    /** Test runners and loggers, and the events of Resilience4j. Their threads and their real clock have no effect on the code under test. */
    private static final Pattern TOOL_CLASS = Pattern.compile(
            "(org/(junit|opentest4j|jacoco|slf4j|gradle|apache/(maven|logging|log4j))|ch/qos/logback|net/bytebuddy|com/intellij"
                    + "|io/github/resilience4j/\\w+/event)/.*");

    /** Assertions and mocks. They run the handler's code, and may catch its errors or throw them again. */
    private static final Pattern TEST_LIBRARY_CLASS = Pattern.compile(
            "org/(junit/((jupiter/api/)?Assert|jupiter/api/timeout/|platform/commons/util/(Exception|Unrecoverable|Preemptive))"
                    + "|testng/Assert|assertj/core/|hamcrest/MatcherAssert|mockito/).*|kotlin/test/.*");

    /** A directory of classes, or a jar that Maven or Gradle has built. */
    private static final Pattern PROJECT_LOCATION = Pattern.compile(".*/((target|build/libs)/[^/]+\\.jar)?");

    private static final Set<String> OWN_LOCATIONS = Stream.of(Target.class, LocalCampaign.class, Instrumenter.class)
            .map(type -> getLocation(type.getProtectionDomain()))
            .collect(Collectors.toUnmodifiableSet());

    private static final ClassValue<Boolean> IS_SIMULATED_BY_CLASS = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return type.getClassLoader() != null
                    && findScope(type.getName().replace('.', '/'), getLocation(type.getProtectionDomain())) != null;
        }
    };

    private static boolean isInstalled;
    private static volatile @Nullable String failure;

    private Instrumenter() {}

    /** Rewrites the loaded classes and all later ones. Only the first call has an effect. */
    static synchronized void installTransformer() {
        if (isInstalled) {
            return;
        }
        Instrumentation instrumentation = ByteBuddyAgent.install();
        // The first use loads the classes of the rewriter, which must not happen inside a transformer.
        needsRewrite(LocalCampaign.class);
        ClassRewriter.rewriteClass(Simulation.class.getClassLoader(), readClassFile(Simulation.class), Scope.PROJECT);
        try {
            List<Class<?>> classes = JdkRewriter.loadClasses();
            JdkRewriter.defineBridge(instrumentation);
            instrumentation.addTransformer(new Instrumenter(), true);
            Stream.<Class<?>>of(instrumentation.getAllLoadedClasses())
                    .filter(type -> instrumentation.isModifiableClass(type) && needsRewrite(type))
                    .forEach(classes::add);
            instrumentation.retransformClasses(classes.toArray(Class<?>[]::new));
        } catch (UnmodifiableClassException | ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
        isInstalled = true;
    }

    /** The JVM ignores the exception of a transformer, and loads the class unchanged. */
    static void checkFailure() {
        if (failure != null) {
            throw new InvalidUseError(failure);
        }
    }

    /** Returns whether the clocks and threads of {@code type} belong to a simulation that calls it. */
    static boolean isSimulatedClass(Class<?> type) {
        return IS_SIMULATED_BY_CLASS.get(type);
    }

    @Override
    public byte @Nullable [] transform(
            @Nullable ClassLoader loader,
            @Nullable String name,
            @Nullable Class<?> loadedClass,
            @Nullable ProtectionDomain domain,
            byte[] classFile) {
        if (loader == null) {
            return name != null && JdkRewriter.needsHooks(name) ? rewriteJdkClass(name, classFile) : null;
        }
        Scope scope = name == null ? null : findScope(loader, name, domain);
        return name == null || scope == null ? null : rewriteClass(loader, name, classFile, scope);
    }

    /** Reading a class file is much faster than a retransformation without effect. */
    private static boolean needsRewrite(Class<?> type) {
        String name = type.getName().replace('.', '/');
        Scope scope = findScope(type.getClassLoader(), name, type.getProtectionDomain());
        if (scope == null) {
            return false;
        }
        byte[] classFile = readClassFile(type);
        return classFile.length > 0 && rewriteClass(type.getClassLoader(), name, classFile, scope) != null;
    }

    private static byte @Nullable [] rewriteClass(
            @Nullable ClassLoader loader, String name, byte[] classFile, Scope scope) {
        try {
            return ClassRewriter.rewriteClass(loader, classFile, scope);
        } catch (RuntimeException e) {
            // The error concerns every simulation of this JVM, so a library that none of them may use does not cause
            // it.
            if (scope == Scope.PROJECT) {
                failure = "cannot instrument the class " + name + ": " + e
                        + "; compile it for an earlier release of Java, or upgrade ldfi";
            }
            return null;
        }
    }

    private static byte @Nullable [] rewriteJdkClass(String name, byte[] classFile) {
        try {
            return JdkRewriter.rewriteClass(classFile);
        } catch (RuntimeException e) {
            failure = "cannot instrument the class " + name + " of JDK " + Runtime.version() + ": " + e
                    + "; use an earlier JDK, or upgrade ldfi";
            return null;
        }
    }

    /** Returns no bytes for a generated class. */
    private static byte[] readClassFile(Class<?> type) {
        try (InputStream input = type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
            return input == null ? new byte[0] : input.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static @Nullable Scope findScope(
            @Nullable ClassLoader loader, String name, @Nullable ProtectionDomain domain) {
        if (!canLoadHooks(loader)) {
            return null;
        }
        String location = getLocation(domain);
        return location.isEmpty() ? null : findScope(name, location);
    }

    private static @Nullable Scope findScope(String name, String location) {
        if (location.startsWith("jrt:") || OWN_LOCATIONS.contains(location)) {
            return null;
        } else if (TEST_LIBRARY_CLASS.matcher(name).matches()) {
            return Scope.TEST_LIBRARY;
        } else if (TOOL_CLASS.matcher(name).matches()) {
            return null;
        } else if (name.startsWith("io/github/resilience4j/")) {
            return Scope.RESILIENCE4J;
        }
        return PROJECT_LOCATION.matcher(location).matches() ? Scope.PROJECT : Scope.LIBRARY;
    }

    private static boolean canLoadHooks(@Nullable ClassLoader loader) {
        return loader != null
                && (loader.equals(Instrumenter.class.getClassLoader()) || canLoadHooks(loader.getParent()));
    }

    private static String getLocation(@Nullable ProtectionDomain domain) {
        CodeSource source = domain == null ? null : domain.getCodeSource();
        return source == null || source.getLocation() == null
                ? ""
                : source.getLocation().toString();
    }
}
