package org.ldfi.simulation;

import java.lang.instrument.Instrumentation;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Inserts hooks where the JDK itself reads the time, waits with a timeout, or gives work to another thread. Every API and method reference
 * ends there. The JDK cannot load a class of ldfi, so it finds each hook in a static field of a generated <em>bridge</em> class.
 */
final class JdkRewriter {
    /** Tests do not use this package, so opening it changes none of them. */
    private static final String BRIDGE_NEIGHBOR = "jdk.internal.event.Event";

    /** Each class loader with a copy of ldfi has its own bridge. */
    private static final String BRIDGE_CLASS = "jdk/internal/event/LdfiBridge" + System.nanoTime();

    private static final Set<String> CLOCK_CLASSES = Set.of(
            "java/time/Instant",
            "java/time/Clock$SystemClock",
            "java/time/Clock$SystemInstantSource",
            "java/util/Date",
            "java/util/GregorianCalendar",
            "java/util/JapaneseImperialCalendar",
            "sun/util/locale/provider/CalendarProviderImpl");

    private static final Pattern SUBMIT_METHOD =
            Pattern.compile("start|fork|execute|(submit|schedule|invoke(All|Any)).*|(lazy|external)Submit");
    /** The value matches the methods that give work to another thread. */
    private static final Map<String, Pattern> SUBMIT_METHODS_BY_CLASS = Map.of(
            "java/lang/Thread", SUBMIT_METHOD,
            "java/lang/VirtualThread", SUBMIT_METHOD,
            "java/util/Timer", SUBMIT_METHOD,
            "java/util/concurrent/ThreadPoolExecutor", SUBMIT_METHOD,
            "java/util/concurrent/ScheduledThreadPoolExecutor", SUBMIT_METHOD,
            "java/util/concurrent/ForkJoinPool", Pattern.compile("invoke|" + SUBMIT_METHOD),
            "java/util/concurrent/ForkJoinTask", Pattern.compile("fork"));

    /** A parallel stream with few elements forks no task, but with other data it would. */
    private static final String STREAM_CLASS = "java/util/stream/AbstractPipeline";

    private static final Pattern PARALLEL_METHOD = Pattern.compile(".*[eE]valuate(Parallel.*|ToNode)");
    private static final String PARK_CLASS = "java/util/concurrent/locks/LockSupport";

    private static final Set<String> CLASSES = Stream.of(
                    CLOCK_CLASSES,
                    SUBMIT_METHODS_BY_CLASS.keySet(),
                    Set.of(STREAM_CLASS, PARK_CLASS, "java/util/concurrent/TimeUnit"))
            .flatMap(Set::stream)
            .collect(Collectors.toUnmodifiableSet());

    private JdkRewriter() {}

    /** A field of the bridge. */
    private enum Hook {
        TIME_MS(LongUnaryOperator.class, "applyAsLong", "(J)J"),
        INSTANT(UnaryOperator.class, "apply", "(Ljava/lang/Object;)Ljava/lang/Object;"),
        PARK_NANOS(LongUnaryOperator.class, "applyAsLong", "(J)J"),
        TIMED_WAIT(Runnable.class, "run", "()V"),
        SUBMIT(Runnable.class, "run", "()V");

        private final Class<?> type;
        private final String methodName;
        private final String descriptor;

        Hook(Class<?> type, String methodName, String descriptor) {
            this.type = type;
            this.methodName = methodName;
            this.descriptor = descriptor;
        }

        Object createFunction() {
            return switch (this) {
                case TIME_MS -> (LongUnaryOperator) ClockHooks::resolveTimeMs;
                case INSTANT -> (UnaryOperator<Object>) ClockHooks::resolveInstant;
                case PARK_NANOS -> (LongUnaryOperator) ThreadHooks::resolveParkNanos;
                case TIMED_WAIT -> (Runnable) ThreadHooks::refuseTimedWait;
                case SUBMIT -> (Runnable) ThreadHooks::refuseSubmission;
            };
        }

        FieldInsnNode createLoad() {
            return new FieldInsnNode(Opcodes.GETSTATIC, BRIDGE_CLASS, name(), Type.getDescriptor(type));
        }

        MethodInsnNode createCall() {
            return new MethodInsnNode(Opcodes.INVOKEINTERFACE, Type.getInternalName(type), methodName, descriptor);
        }
    }

    static void defineBridge(Instrumentation instrumentation) throws ReflectiveOperationException {
        // A class that loads inside a hook could call that hook again.
        ClockHooks.resolveTimeMs(0);
        ThreadHooks.refuseSubmission();
        Class<?> neighbor = Class.forName(BRIDGE_NEIGHBOR);
        instrumentation.redefineModule(
                neighbor.getModule(),
                Set.of(),
                Map.of(),
                Map.of(neighbor.getPackageName(), Set.of(JdkRewriter.class.getModule())),
                Set.of(),
                Map.of());
        ClassWriter writer = new ClassWriter(0);
        writer.visit(Opcodes.V17, Opcodes.ACC_PUBLIC, BRIDGE_CLASS, null, "java/lang/Object", null);
        for (Hook hook : Hook.values()) {
            int access = Opcodes.ACC_PUBLIC | Opcodes.ACC_STATIC;
            writer.visitField(access, hook.name(), Type.getDescriptor(hook.type), null, null);
        }
        Class<?> bridge =
                MethodHandles.privateLookupIn(neighbor, MethodHandles.lookup()).defineClass(writer.toByteArray());
        for (Hook hook : Hook.values()) {
            bridge.getField(hook.name()).set(null, hook.createFunction());
        }
    }

    /** Loads the classes that get hooks, because the rewriter must not run while the JDK loads one for it. */
    static List<Class<?>> loadClasses() throws ClassNotFoundException {
        List<Class<?>> classes = new ArrayList<>();
        for (String name : CLASSES) {
            Class<?> type = Class.forName(Object.class.getModule(), name.replace('/', '.'));
            if (type != null) {
                classes.add(type);
            } else if (!name.equals("java/lang/VirtualThread")) {
                throw new ClassNotFoundException(name);
            }
        }
        return classes;
    }

    static boolean needsHooks(String className) {
        return CLASSES.contains(className);
    }

    /** @throws IllegalArgumentException if this JDK's class has no instruction that gets a hook */
    static byte[] rewriteClass(byte[] classFile) {
        ClassNode node = new ClassNode();
        new ClassReader(classFile).accept(node, 0);
        boolean hasChanged = false;
        for (MethodNode method : node.methods) {
            int instructionCount = method.instructions.size();
            for (AbstractInsnNode instruction : method.instructions.toArray()) {
                rewriteInstruction(node.name, method, instruction);
            }
            if (node.name.equals(PARK_CLASS)) {
                rewritePark(method);
            }
            hasChanged |= method.instructions.size() > instructionCount;
        }
        if (!hasChanged) {
            throw new IllegalArgumentException("it has none of the expected instructions");
        }
        ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
        node.accept(writer);
        return writer.toByteArray();
    }

    private static void rewriteInstruction(String className, MethodNode method, AbstractInsnNode instruction) {
        InsnList code = method.instructions;
        String callee = instruction instanceof MethodInsnNode call ? call.name : "";
        if (CLOCK_CLASSES.contains(className) && callee.equals("currentTimeMillis")) {
            code.insertBefore(instruction, Hook.TIME_MS.createLoad());
            code.insert(instruction, Hook.TIME_MS.createCall());
        } else if (CLOCK_CLASSES.contains(className) && callee.equals("currentInstant")) {
            code.insertBefore(instruction, Hook.INSTANT.createLoad());
            code.insert(instruction, new TypeInsnNode(Opcodes.CHECKCAST, "java/time/Instant"));
            code.insert(instruction, Hook.INSTANT.createCall());
        } else if (callee.equals("wait") && instruction.getPrevious().getOpcode() != Opcodes.LCONST_0) {
            insertCheck(code, instruction, Hook.TIMED_WAIT);
        } else if (className.equals(STREAM_CLASS)
                ? PARALLEL_METHOD.matcher(callee).matches()
                : isSubmission(className, method, instruction)) {
            insertCheck(code, instruction, Hook.SUBMIT);
        }
    }

    /** The method's entry is too early, since Mockito may have put the code of a mock there. That code uses no member of these classes. */
    private static boolean isSubmission(String className, MethodNode method, AbstractInsnNode instruction) {
        Pattern submitMethod = SUBMIT_METHODS_BY_CLASS.get(className);
        String owner = instruction instanceof MethodInsnNode call
                ? call.owner
                : instruction instanceof FieldInsnNode access ? access.owner : "";
        return submitMethod != null
                && submitMethod.matcher(method.name).matches()
                && SUBMIT_METHODS_BY_CLASS.containsKey(owner);
    }

    private static void rewritePark(MethodNode method) {
        InsnList code = method.instructions;
        AbstractInsnNode first = code.getFirst();
        if (method.name.equals("parkUntil")) {
            insertCheck(code, first, Hook.TIMED_WAIT);
        } else if (method.name.equals("parkNanos")) {
            int durationIndex = Type.getArgumentCount(method.desc) - 1;
            code.insertBefore(first, Hook.PARK_NANOS.createLoad());
            code.insertBefore(first, new VarInsnNode(Opcodes.LLOAD, durationIndex));
            code.insertBefore(first, Hook.PARK_NANOS.createCall());
            code.insertBefore(first, new VarInsnNode(Opcodes.LSTORE, durationIndex));
        }
    }

    private static void insertCheck(InsnList code, AbstractInsnNode instruction, Hook hook) {
        code.insertBefore(instruction, hook.createLoad());
        code.insertBefore(instruction, hook.createCall());
    }
}
