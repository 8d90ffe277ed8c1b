package org.ldfi.simulation;

import java.util.ArrayList;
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
 * Inserts calls of {@link ClockHooks}, {@link ThreadHooks}, {@link StateHooks} and {@link PolicyHooks} into one method. It adds no
 * member to the class, because a retransformation cannot.
 */
final class ClassRewriter {
    static final String MOCK_HANDLER_CLASS = "org/mockito/internal/handler/MockHandlerImpl";

    private static final String BREAKER_CLASS = SharedObjects.BREAKER_CLASS.replace('.', '/');
    private static final String BULKHEAD_CLASS = SharedObjects.BULKHEAD_CLASS.replace('.', '/');
    private static final String METRICS_CLASS = "io/github/resilience4j/circuitbreaker/internal/CircuitBreakerMetrics";
    private static final String OBJECT = "Ljava/lang/Object;";
    private static final String STRING = "Ljava/lang/String;";
    private static final String CLOCK = "Ljava/time/Clock;";

    /** The value is a method of {@link ClockHooks} with the same operands. */
    private static final Map<String, String> HOOKS_BY_METHOD = Map.ofEntries(
            Map.entry("java/lang/System.nanoTime()J", "getNanoTime"),
            Map.entry("java/lang/System.currentTimeMillis()J", "getCurrentTimeMs"),
            Map.entry("java/time/Instant.now()Ljava/time/Instant;", "getInstant"),
            Map.entry("java/time/Clock.instant()Ljava/time/Instant;", "getInstant"),
            Map.entry("java/time/InstantSource.instant()Ljava/time/Instant;", "getInstant"),
            Map.entry("java/time/Clock.millis()J", "getCurrentTimeMs"),
            Map.entry("java/time/InstantSource.millis()J", "getCurrentTimeMs"),
            Map.entry("java/lang/Thread.sleep(J)V", "sleepThread"),
            Map.entry("java/lang/Thread.sleep(JI)V", "sleepThread"),
            Map.entry("java/lang/Thread.sleep(Ljava/time/Duration;)V", "sleepThread"),
            Map.entry("java/util/concurrent/TimeUnit.sleep(J)V", "sleepThread"),
            Map.entry("java/util/concurrent/locks/LockSupport.parkNanos(J)V", "sleepNanos"),
            Map.entry("java/lang/Math.random()D", "drawRandom"));

    private static final Pattern NOW_METHOD =
            Pattern.compile("java/time/\\w+\\.now\\((Ljava/time/(Clock|ZoneId);)?\\).*");
    private static final Pattern UNSUPPORTED_POLICY_METHOD =
            Pattern.compile(".*/(\\w+RateLimiter\\.(acquire|reserve)Permission|FixedThreadPoolBulkhead\\.submit)");
    private static final Pattern LOGGER_TYPE = Pattern.compile(
            "L(org/(slf4j|apache/(logging|log4j|commons/logging))/|java/util/logging/|java/lang/System\\$Logger).*");

    private final String className;
    private final MethodNode method;
    private final Scope scope;
    private boolean hasChanged;

    /** Selects the hooks of a class. */
    enum Scope {
        /** Clocks, threads, static fields and assertions. */
        PROJECT,
        /** Clocks and threads. */
        LIBRARY,
        /** Clocks, threads and the state of policies. */
        RESILIENCE4J,
        /** Assertions and calls of mocks. */
        TEST_LIBRARY
    }

    private ClassRewriter(String className, MethodNode method, Scope scope) {
        this.className = className;
        this.method = method;
        this.scope = scope;
    }

    /** Returns null if {@code classFile} needs no hook. */
    static byte @Nullable [] rewriteClass(byte[] classFile, Scope scope) {
        ClassNode node = new ClassNode();
        new ClassReader(classFile).accept(node, 0);
        boolean hasChanged = false;
        for (MethodNode method : node.methods) {
            if (method.instructions.size() > 0) {
                hasChanged |= new ClassRewriter(node.name, method, scope).rewriteMethod();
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
            if (instruction.getOpcode() == Opcodes.ATHROW && (scope == Scope.PROJECT || scope == Scope.TEST_LIBRARY)) {
                insertBefore(
                        instruction,
                        new InsnNode(Opcodes.DUP),
                        callHook(StateHooks.class, "recordThrow", "(" + OBJECT + ")V"));
            } else if (scope != Scope.TEST_LIBRARY) {
                rewriteInstruction(instruction);
            }
        }
        if ((method.access & (Opcodes.ACC_PUBLIC | Opcodes.ACC_STATIC)) == Opcodes.ACC_PUBLIC) {
            rewriteEntry(method.instructions.getFirst());
        }
        return hasChanged;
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
            insertBefore(first, callHook(StateHooks.class, "recordMockCall", "()V"));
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
        String signature = call.owner + "." + call.name + call.desc;
        String hookName = findClockHook(signature);
        boolean isStatic = call.getOpcode() == Opcodes.INVOKESTATIC;
        String operands = isStatic ? call.desc : "(L" + call.owner + ";" + call.desc.substring(1);
        if (hookName != null && call.getOpcode() != Opcodes.INVOKESPECIAL) {
            String descriptor = operands.replace(CLOCK, "Ljava/time/InstantSource;");
            method.instructions.set(call, callHook(ClockHooks.class, hookName, descriptor));
            hasChanged = true;
        } else if (signature.equals("java/util/Date.<init>()V")) {
            insertBefore(call, new InsnNode(Opcodes.DUP));
            insertAfter(call, callHook(ClockHooks.class, "adjustDate", "(Ljava/util/Date;)V"));
        } else if (signature.startsWith("java/util/Calendar.getInstance(")) {
            insertAfter(
                    call,
                    new InsnNode(Opcodes.DUP),
                    callHook(ClockHooks.class, "adjustCalendar", "(Ljava/util/Calendar;)V"));
        } else if (scope != Scope.RESILIENCE4J && signature.startsWith("java/time/Clock.system")) {
            // The JDK's own code may read this clock, as in Clock.offset.
            insertAfter(call, callHook(ClockHooks.class, "resolveClock", "(" + CLOCK + ")" + CLOCK));
        } else if (scope != Scope.RESILIENCE4J
                && call.name.equals("now")
                && NOW_METHOD.matcher(signature).matches()) {
            rewriteNowCall(call);
        } else if (ThreadHooks.needsCheck(call.owner, call.name, call.desc)) {
            List<AbstractInsnNode> code = copyOperands(operands, call.owner + "." + call.name);
            code.add(callHook(ThreadHooks.class, "checkCall", "([" + OBJECT + STRING + ")V"));
            code.addAll(restoreOperands(operands));
            insertBefore(call, code.toArray(AbstractInsnNode[]::new));
            insertAfter(call, callHook(ThreadHooks.class, "checkReturn", "()V"));
        }
    }

    /** The call keeps its overload, since a test outside a simulation may have stubbed it. */
    private void rewriteNowCall(MethodInsnNode call) {
        if (call.desc.startsWith("(" + CLOCK)) {
            insertBefore(call, callHook(ClockHooks.class, "resolveClock", "(" + CLOCK + ")" + CLOCK));
            return;
        }
        insertBefore(call, new InsnNode(call.desc.startsWith("()") ? Opcodes.ACONST_NULL : Opcodes.DUP));
        insertAfter(
                call,
                new LdcInsnNode(Type.getObjectType(call.owner)),
                callHook(
                        ClockHooks.class, "resolveNow", "(Ljava/time/ZoneId;" + OBJECT + "Ljava/lang/Class;)" + OBJECT),
                new TypeInsnNode(Opcodes.CHECKCAST, call.owner));
    }

    /** The JVM generates the class of a method reference, and shows it to no transformer. */
    private void rewriteMethodReference(InvokeDynamicInsnNode lambda) {
        if (!lambda.bsm.getName().equals("metafactory") || !(lambda.bsmArgs[1] instanceof Handle target)) {
            return;
        }
        String signature = target.getOwner() + "." + target.getName() + target.getDesc();
        String hookName = findClockHook(signature);
        if (hookName != null && target.getTag() != Opcodes.H_INVOKESPECIAL) {
            String descriptor = target.getDesc();
            if (target.getTag() != Opcodes.H_INVOKESTATIC) {
                String receiver = target.getOwner().startsWith("java/time/")
                        ? "Ljava/time/InstantSource;"
                        : "L" + target.getOwner() + ";";
                descriptor = "(" + receiver + descriptor.substring(1);
                lambda.desc = lambda.desc.replaceFirst("\\(L[^;]+;", "(" + receiver);
            }
            lambda.bsmArgs[1] = new Handle(
                    Opcodes.H_INVOKESTATIC, Type.getInternalName(ClockHooks.class), hookName, descriptor, false);
            hasChanged = true;
        } else if (target.getDesc().startsWith("()")
                && NOW_METHOD.matcher(signature).matches()) {
            Object[] arguments = lambda.bsmArgs.clone();
            arguments[1] = new Handle(
                    Opcodes.H_INVOKESTATIC,
                    target.getOwner(),
                    "now",
                    "(" + CLOCK + target.getDesc().substring(1),
                    false);
            insertAfter(
                    lambda,
                    callHook(ClockHooks.class, "findVirtualClock", "()" + CLOCK),
                    new InvokeDynamicInsnNode(
                            lambda.name, "(" + CLOCK + lambda.desc.substring(1), lambda.bsm, arguments),
                    callHook(ClockHooks.class, "selectReference", "(" + OBJECT + OBJECT + ")" + OBJECT),
                    new TypeInsnNode(
                            Opcodes.CHECKCAST, Type.getReturnType(lambda.desc).getInternalName()));
        } else if (ThreadHooks.needsCheck(target.getOwner(), target.getName(), target.getDesc())) {
            List<AbstractInsnNode> code = copyOperands(lambda.desc, target.getOwner() + "." + target.getName());
            code.addAll(restoreOperands(lambda.desc));
            insertBefore(lambda, code.toArray(AbstractInsnNode[]::new));
            insertAfter(
                    lambda,
                    callHook(ThreadHooks.class, "wrapReference", "([" + OBJECT + STRING + OBJECT + ")" + OBJECT),
                    new TypeInsnNode(
                            Opcodes.CHECKCAST, Type.getReturnType(lambda.desc).getInternalName()));
        }
    }

    private @Nullable String findClockHook(String signature) {
        String hookName = HOOKS_BY_METHOD.get(signature);
        return scope == Scope.RESILIENCE4J && "getNanoTime".equals(hookName) ? "getPolicyNanoTime" : hookName;
    }

    /** Moves the operands of {@code descriptor} to unused variables, and pushes an array of its references and {@code methodName}. */
    private List<AbstractInsnNode> copyOperands(String descriptor, String methodName) {
        Type[] types = Type.getArgumentTypes(descriptor);
        List<AbstractInsnNode> code = new ArrayList<>();
        for (int index = types.length - 1; index >= 0; index--) {
            code.add(createOperandAccess(types[index], Opcodes.ISTORE, index));
        }
        code.add(new LdcInsnNode(types.length));
        code.add(new TypeInsnNode(Opcodes.ANEWARRAY, "java/lang/Object"));
        for (int index = 0; index < types.length; index++) {
            if (isReference(types[index])) {
                code.add(new InsnNode(Opcodes.DUP));
                code.add(new LdcInsnNode(index));
                code.add(createOperandAccess(types[index], Opcodes.ILOAD, index));
                code.add(new InsnNode(Opcodes.AASTORE));
            }
        }
        code.add(new LdcInsnNode(methodName.replace('/', '.')));
        return code;
    }

    private List<AbstractInsnNode> restoreOperands(String descriptor) {
        Type[] types = Type.getArgumentTypes(descriptor);
        List<AbstractInsnNode> code = new ArrayList<>();
        for (int index = 0; index < types.length; index++) {
            code.add(createOperandAccess(types[index], Opcodes.ILOAD, index));
        }
        return code;
    }

    private VarInsnNode createOperandAccess(Type type, int opcode, int index) {
        return new VarInsnNode(type.getOpcode(opcode), method.maxLocals + 2 * index);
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
