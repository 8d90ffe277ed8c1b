package org.ldfi.simulation;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Inserts calls of {@link ClockHooks}, {@link StateHooks} and {@link PolicyHooks} into one method. It adds no
 * member to the class, because a retransformation cannot.
 */
final class ClassRewriter {
    static final String MOCK_HANDLER_CLASS = "org/mockito/internal/handler/MockHandlerImpl";

    private static final String BREAKER_CLASS = SharedObjects.BREAKER_CLASS.replace('.', '/');
    private static final String BULKHEAD_CLASS = SharedObjects.BULKHEAD_CLASS.replace('.', '/');
    private static final String METRICS_CLASS = "io/github/resilience4j/circuitbreaker/internal/CircuitBreakerMetrics";
    private static final String SOFT_COLLECTOR_CLASS = "org/assertj/core/api/DefaultAssertionErrorCollector";
    private static final String TESTNG_SOFT_ASSERT_CLASS = "org/testng/asserts/SoftAssert";
    private static final String THREAD_CLASS = "java/lang/Thread";
    private static final String OBJECT = "Ljava/lang/Object;";
    private static final String SUPPLIER = "Ljava/util/function/Supplier;";
    private static final String STRING = "Ljava/lang/String;";

    /** The value is a method of {@link ClockHooks} with the same operands. Most are native, so the {@link JdkRewriter} cannot change them. */
    private static final Map<String, String> HOOKS_BY_METHOD = Map.ofEntries(
            Map.entry("java/lang/System.nanoTime()J", "getNanoTime"),
            Map.entry("java/lang/System.currentTimeMillis()J", "getCurrentTimeMs"),
            Map.entry("java/lang/Thread.sleep(J)V", "sleepThread"),
            Map.entry("java/lang/Thread.sleep(JI)V", "sleepThread"),
            Map.entry("java/lang/Thread.sleep(Ljava/time/Duration;)V", "sleepThread"),
            Map.entry("java/util/concurrent/TimeUnit.sleep(J)V", "sleepThread"),
            Map.entry("java/lang/Object.wait(J)V", "waitOnMonitor"),
            Map.entry("java/lang/Object.wait(JI)V", "waitOnMonitor"),
            Map.entry("java/lang/Math.random()D", "drawRandom"));

    /** Mockito's {@code after} polls the clock without a sleep, so it would never end in virtual time. */
    private static final Pattern REAL_CLOCK_CLASS =
            Pattern.compile("org/mockito/internal/(util/Timer|verification/.*)");

    private static final Pattern UNSUPPORTED_POLICY_METHOD =
            Pattern.compile(".*/(\\w+RateLimiter\\.(acquire|reserve)Permission|FixedThreadPoolBulkhead\\.submit)");
    private static final Pattern SUPPLIED_THROW_METHOD =
            Pattern.compile("java/util/Optional(Int|Long|Double)?\\.orElseThrow\\(" + SUPPLIER + "\\).*");

    private static final String FUTURE_CLASS = "java/util/concurrent/CompletableFuture";

    /** A method that may run a stage at once, and catches every error of it. */
    private static final Pattern STAGE_METHOD = Pattern.compile(
            "java/util/concurrent/Complet(ableFuture|ionStage)\\.\\w+\\(.*Ljava/(util/function/|lang/Runnable).*\\).*");

    /** These return constants of an enum without a read of their static fields. */
    private static final Pattern ENUM_LOOKUP_METHOD = Pattern.compile(
            "java/lang/(Enum\\.valueOf|Class\\.getEnumConstants)|java/util/EnumSet\\.(allOf|complementOf|range)");

    private static final Pattern LOGGER_TYPE = Pattern.compile(
            "L(org/(slf4j|apache/(logging|log4j|commons/logging))/|java/util/logging/|java/lang/System\\$Logger).*");

    private final @Nullable ClassLoader loader;
    private final String className;
    private final MethodNode method;
    private final Scope scope;
    private final boolean hasAssertions;
    /** Whether the class is an enum of the project, or the body of one of its constants. */
    private final boolean isEnum;

    private boolean hasChanged;

    /** Selects the hooks of a class. */
    enum Scope {
        /** Clocks, static fields and assertions. */
        PROJECT,
        /** Clocks, and the assertions of a class that names one. */
        LIBRARY,
        /** Clocks and the state of policies. */
        RESILIENCE4J,
        /** Clocks, assertions and calls of mocks. */
        TEST_LIBRARY
    }

    private ClassRewriter(
            @Nullable ClassLoader loader, ClassNode owner, MethodNode method, Scope scope, boolean hasAssertions) {
        this.loader = loader;
        this.hasAssertions = hasAssertions;
        this.className = owner.name;
        this.isEnum = scope == Scope.PROJECT && (owner.access & Opcodes.ACC_ENUM) != 0;
        this.method = method;
        this.scope = scope;
    }

    /** Returns null if {@code classFile} needs no hook. */
    static byte @Nullable [] rewriteClass(@Nullable ClassLoader loader, byte[] classFile, Scope scope) {
        ClassNode node = new ClassNode();
        new ClassReader(classFile).accept(node, 0);
        boolean hasAssertions = scope == Scope.PROJECT
                || scope == Scope.TEST_LIBRARY
                || new String(classFile, StandardCharsets.ISO_8859_1).contains("Assertion");
        boolean hasChanged = false;
        for (MethodNode method : node.methods) {
            if (method.instructions.size() > 0) {
                hasChanged |= new ClassRewriter(loader, node, method, scope, hasAssertions).rewriteMethod();
            }
        }
        if (!hasChanged) {
            return null;
        }
        ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
        node.accept(writer);
        return writer.toByteArray();
    }

    private boolean rewriteMethod() {
        for (AbstractInsnNode instruction : method.instructions.toArray()) {
            if (instruction.getOpcode() == Opcodes.ATHROW && hasAssertions) {
                insertBefore(
                        instruction,
                        new InsnNode(Opcodes.DUP),
                        callHook(StateHooks.class, "recordThrow", "(" + OBJECT + ")V"));
            } else if (isReadOfSoftErrors(instruction)) {
                insertBefore(
                        instruction,
                        new InsnNode(Opcodes.DUP),
                        callHook(StateHooks.class, "recordSoftErrorsRead", "(Ljava/lang/Iterable;)V"));
            } else {
                rewriteInstruction(instruction);
            }
        }
        method.tryCatchBlocks.stream()
                .filter(block -> block.type != null && expectsAssertion(block.type))
                .map(block -> block.handler)
                .distinct()
                .forEach(this::rewriteCatchBlock);
        if (isEnum && (method.access & Opcodes.ACC_STATIC) == 0 && !method.name.equals("<init>")) {
            // A library, such as a parser, may have looked the constant up.
            insertBefore(
                    method.instructions.getFirst(),
                    new VarInsnNode(Opcodes.ALOAD, 0),
                    callHook(StateHooks.class, "recordEnumRead", "(" + OBJECT + ")V"));
        } else if (className.equals(SOFT_COLLECTOR_CLASS)) {
            rewriteSoftCollector(method.instructions.getFirst());
        } else if ((method.access & (Opcodes.ACC_PUBLIC | Opcodes.ACC_STATIC)) == Opcodes.ACC_PUBLIC) {
            rewriteEntry(method.instructions.getFirst());
        }
        return hasChanged;
    }

    /** Returns whether a catch block for {@code type} decides about a failed assertion, as that of {@code assertThrows} does. */
    private boolean expectsAssertion(String type) {
        return scope == Scope.TEST_LIBRARY
                || (scope == Scope.LIBRARY
                        && type.contains("Assertion")
                        && !className.equals(TESTNG_SOFT_ASSERT_CLASS));
    }

    private void rewriteCatchBlock(LabelNode label) {
        AbstractInsnNode first = label;
        // A line number and a frame may follow the label.
        while (first.getOpcode() < 0) {
            first = first.getNext();
        }
        insertBefore(first, new InsnNode(Opcodes.DUP), callHook(StateHooks.class, "recordCatch", "(" + OBJECT + ")V"));
    }

    /** A soft assertion counts as failed from the collection of its error until that error is read. */
    private void rewriteSoftCollector(AbstractInsnNode first) {
        int argumentIndex = (method.access & Opcodes.ACC_STATIC) == 0 ? 1 : 0;
        if (method.name.equals("collectAssertionError")) {
            insertBefore(
                    first,
                    new VarInsnNode(Opcodes.ALOAD, argumentIndex),
                    callHook(StateHooks.class, "recordThrow", "(" + OBJECT + ")V"));
        } else if (method.name.equals("decorateErrorsCollected")) {
            insertBefore(
                    first,
                    new VarInsnNode(Opcodes.ALOAD, argumentIndex),
                    callHook(StateHooks.class, "recordSoftErrorsRead", "(Ljava/lang/Iterable;)V"));
        }
    }

    /** Returns whether {@code instruction} begins the loop in which TestNG's {@code assertAll} reads the collected errors. */
    private boolean isReadOfSoftErrors(AbstractInsnNode instruction) {
        return className.equals(TESTNG_SOFT_ASSERT_CLASS)
                && method.name.equals("assertAll")
                && instruction instanceof MethodInsnNode call
                && call.name.equals("iterator");
    }

    private void rewriteInstruction(AbstractInsnNode instruction) {
        // A static initializer runs once in a JVM, so it belongs to no run. Its method references may be called in any.
        boolean isInitializer = method.name.equals("<clinit>");
        if (instruction instanceof InvokeDynamicInsnNode lambda) {
            rewriteMethodReference(lambda);
        } else if (!isInitializer && instruction instanceof MethodInsnNode call) {
            rewriteCall(call);
        } else if (!isInitializer && instruction instanceof FieldInsnNode access) {
            rewriteFieldAccess(access);
        }
    }

    private void rewriteEntry(AbstractInsnNode first) {
        if (className.equals(MOCK_HANDLER_CLASS) && method.name.equals("handle")) {
            LabelNode originalCode = new LabelNode();
            insertBefore(
                    first,
                    callHook(StateHooks.class, "recordMockCall", "()Z"),
                    new JumpInsnNode(Opcodes.IFNE, originalCode),
                    new VarInsnNode(Opcodes.ALOAD, 1),
                    new MethodInsnNode(
                            Opcodes.INVOKEINTERFACE,
                            "org/mockito/invocation/Invocation",
                            "callRealMethod",
                            "()" + OBJECT),
                    new InsnNode(Opcodes.ARETURN),
                    originalCode,
                    new FrameNode(Opcodes.F_SAME, 0, null, 0, null),
                    new InsnNode(Opcodes.NOP));
        } else if (className.equals(METRICS_CLASS) && method.name.startsWith("get")) {
            insertBefore(
                    first,
                    new VarInsnNode(Opcodes.ALOAD, 0),
                    callHook(PolicyHooks.class, "resolveMetrics", "(" + OBJECT + ")" + OBJECT),
                    new TypeInsnNode(Opcodes.CHECKCAST, className),
                    new VarInsnNode(Opcodes.ASTORE, 0));
        } else if (className.equals(BREAKER_CLASS)
                && (method.name.startsWith("transitionTo") || method.name.equals("reset"))) {
            LabelNode originalCode = new LabelNode();
            insertBefore(
                    first,
                    new VarInsnNode(Opcodes.ALOAD, 0),
                    new LdcInsnNode(method.name),
                    method.desc.startsWith("()")
                            ? new InsnNode(Opcodes.ACONST_NULL)
                            : new VarInsnNode(Opcodes.ALOAD, 1),
                    callHook(PolicyHooks.class, "simulateTransition", "(" + OBJECT + STRING + OBJECT + ")Z"),
                    new JumpInsnNode(Opcodes.IFEQ, originalCode),
                    new InsnNode(Opcodes.RETURN),
                    originalCode,
                    new FrameNode(Opcodes.F_SAME, 0, null, 0, null),
                    new InsnNode(Opcodes.NOP));
        } else if (scope == Scope.RESILIENCE4J
                && UNSUPPORTED_POLICY_METHOD
                        .matcher(className + "." + method.name)
                        .matches()) {
            insertBefore(
                    first,
                    new VarInsnNode(Opcodes.ALOAD, 0),
                    callHook(PolicyHooks.class, "refusePolicy", "(" + OBJECT + ")V"));
        }
    }

    private void rewriteFieldAccess(FieldInsnNode access) {
        boolean isPolicyState = (access.owner.equals(BREAKER_CLASS) && access.name.equals("stateReference"))
                || (access.owner.equals(BULKHEAD_CLASS) && access.name.equals("semaphore"));
        if (isPolicyState && access.getOpcode() == Opcodes.GETFIELD && !method.name.equals("<init>")) {
            insertBefore(access, new InsnNode(Opcodes.DUP));
            insertAfter(
                    access,
                    callHook(PolicyHooks.class, "resolveState", "(" + OBJECT + OBJECT + ")" + OBJECT),
                    new TypeInsnNode(
                            Opcodes.CHECKCAST, Type.getType(access.desc).getInternalName()));
        }
        // Compilers and coverage tools generate the fields whose names start with a dollar sign.
        if (scope != Scope.PROJECT || access.name.startsWith("$") || access.owner.startsWith("java/")) {
            return;
        }
        if (access.getOpcode() == Opcodes.PUTSTATIC) {
            insertAfter(access, callHook(StateHooks.class, "recordStaticWrite", "()V"));
        } else if (access.getOpcode() == Opcodes.GETSTATIC
                && isReference(Type.getType(access.desc))
                && !LOGGER_TYPE.matcher(access.desc).matches()) {
            insertAfter(
                    access,
                    new InsnNode(Opcodes.DUP),
                    callHook(StateHooks.class, "recordStaticRead", "(" + OBJECT + ")V"));
        }
    }

    private void rewriteCall(MethodInsnNode call) {
        if (hasAssertions
                && SUPPLIED_THROW_METHOD
                        .matcher(call.owner + "." + call.name + call.desc)
                        .matches()) {
            insertBefore(call, callHook(StateHooks.class, "watchSupplier", "(" + SUPPLIER + ")" + SUPPLIER));
        } else if (scope == Scope.PROJECT && call.owner.equals(FUTURE_CLASS)) {
            rewriteFutureFailure(call);
        }
        if (scope == Scope.PROJECT) {
            rewriteReturn(call);
        }
        Handle hook = call.getOpcode() == Opcodes.INVOKESPECIAL
                ? null
                : findClockHook(call.owner, call.name, call.desc, call.getOpcode() == Opcodes.INVOKESTATIC);
        if (hook != null) {
            method.instructions.set(call, callHook(ClockHooks.class, hook.getName(), hook.getDesc()));
            hasChanged = true;
        }
    }

    private void rewriteFutureFailure(MethodInsnNode call) {
        if (call.name.equals("failedFuture") || call.name.equals("failedStage")) {
            insertBefore(
                    call, new InsnNode(Opcodes.DUP), callHook(StateHooks.class, "recordThrow", "(" + OBJECT + ")V"));
        } else if (call.name.equals("completeExceptionally")) {
            insertBefore(call, new InsnNode(Opcodes.DUP_X1));
            insertAfter(call, callHook(StateHooks.class, "recordCompletion", "(" + OBJECT + "Z)Z"));
        }
    }

    private void rewriteReturn(MethodInsnNode call) {
        String name = call.owner + "." + call.name;
        if (STAGE_METHOD.matcher(name + call.desc).matches()) {
            insertAfter(call, callHook(StateHooks.class, "checkCrash", "()V"));
        } else if (ENUM_LOOKUP_METHOD.matcher(name).matches()
                // The method values of an enum clones its array.
                || (method.name.equals("values") && name.equals("[L" + className + ";.clone"))) {
            insertAfter(
                    call, new InsnNode(Opcodes.DUP), callHook(StateHooks.class, "recordEnumRead", "(" + OBJECT + ")V"));
        }
    }

    /** The JVM generates the class of a method reference, and shows it to no transformer. */
    private void rewriteMethodReference(InvokeDynamicInsnNode lambda) {
        if (!lambda.bsm.getName().equals("metafactory")
                || !(lambda.bsmArgs[1] instanceof Handle target)
                || target.getTag() == Opcodes.H_INVOKESPECIAL) {
            return;
        }
        boolean isStatic = target.getTag() == Opcodes.H_INVOKESTATIC;
        Handle hook = findClockHook(target.getOwner(), target.getName(), target.getDesc(), isStatic);
        if (hook != null) {
            if (!isStatic) {
                // A captured receiver must have exactly the type of the hook's parameter.
                String receiver = Type.getArgumentTypes(hook.getDesc())[0].getDescriptor();
                lambda.desc = lambda.desc.replaceFirst("\\(L[^;]+;", "(" + receiver);
            }
            lambda.bsmArgs[1] = hook;
            hasChanged = true;
        }
    }

    private @Nullable Handle findClockHook(String owner, String name, String descriptor, boolean isStatic) {
        // A compiler may name a subtype as the owner of an inherited method.
        String declaringClass = owner;
        if (name.equals("wait") && !isStatic) {
            declaringClass = "java/lang/Object";
        } else if (isStatic
                && HOOKS_BY_METHOD.containsKey(THREAD_CLASS + "." + name + descriptor)
                && isInheritedFromThread(owner, name, descriptor)) {
            declaringClass = THREAD_CLASS;
        }
        String hookName = HOOKS_BY_METHOD.get(declaringClass + "." + name + descriptor);
        if (hookName == null || REAL_CLOCK_CLASS.matcher(className).matches()) {
            return null;
        }
        return new Handle(
                Opcodes.H_INVOKESTATIC,
                Type.getInternalName(ClockHooks.class),
                scope == Scope.RESILIENCE4J && hookName.equals("getNanoTime") ? "getPolicyNanoTime" : hookName,
                isStatic ? descriptor : "(L" + declaringClass + ";" + descriptor.substring(1),
                false);
    }

    /** Reads the class files of {@code owner} and its superclasses, because a transformer must not load them. */
    private boolean isInheritedFromThread(String owner, String name, String descriptor) {
        if (owner.equals(THREAD_CLASS)) {
            return true;
        }
        ClassNode node = new ClassNode();
        try (InputStream input = loader == null ? null : loader.getResourceAsStream(owner + ".class")) {
            if (input == null) {
                return false;
            }
            new ClassReader(input).accept(node, ClassReader.SKIP_CODE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return node.superName != null
                && node.methods.stream()
                        .noneMatch(declared -> declared.name.equals(name) && declared.desc.equals(descriptor))
                && isInheritedFromThread(node.superName, name, descriptor);
    }

    private static boolean isReference(Type type) {
        return type.getSort() >= Type.ARRAY;
    }

    private static MethodInsnNode callHook(Class<?> owner, String name, String descriptor) {
        return new MethodInsnNode(Opcodes.INVOKESTATIC, Type.getInternalName(owner), name, descriptor, false);
    }

    private void insertBefore(AbstractInsnNode instruction, AbstractInsnNode... code) {
        method.instructions.insertBefore(instruction, createList(code));
        hasChanged = true;
    }

    private void insertAfter(AbstractInsnNode instruction, AbstractInsnNode... code) {
        method.instructions.insert(instruction, createList(code));
        hasChanged = true;
    }

    private static InsnList createList(AbstractInsnNode... code) {
        InsnList list = new InsnList();
        List.of(code).forEach(list::add);
        return list;
    }
}
