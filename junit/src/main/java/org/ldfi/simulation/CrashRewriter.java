package org.ldfi.simulation;

import static org.ldfi.simulation.ClassRewriter.callHook;
import static org.ldfi.simulation.ClassRewriter.createList;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.ConstantDynamic;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Inserts calls of {@link CrashHooks} into one method of the project. */
final class CrashRewriter {
    private static final int PROBE_LENGTH = 4;
    private static final String LOCK = "Ljava/util/concurrent/locks/Lock;";
    private static final Set<String> ERROR_TYPES = Set.of("java/lang/Throwable", "java/lang/Error");
    private static final Pattern LOCK_CLASS =
            Pattern.compile("java/util/concurrent/locks/(Lock|ReentrantLock|ReentrantReadWriteLock\\$\\w+Lock)");

    /** These change only the state of the thread, which later handlers use too. */
    private static final Pattern THREAD_STATE_METHOD = Pattern.compile(
            "(java/util/concurrent/locks/|java/lang/((Inheritable)?ThreadLocal\\.|Throwable\\.addSuppressed)"
                    + "|org/(slf4j/|apache/logging/|mockito/Mocked)|io/(grpc/Context|opentelemetry/context/)).*");

    private final MethodNode method;
    private final InsnList code;
    private final Set<AbstractInsnNode> probeInstructions;

    private CrashRewriter(MethodNode method) {
        this.method = method;
        this.code = method.instructions;
        this.probeInstructions = findProbeInstructions(code);
    }

    /** JaCoCo begins a method by storing its array of probes in a variable. Each probe is four instructions that set an element of it. */
    private static Set<AbstractInsnNode> findProbeInstructions(InsnList code) {
        AbstractInsnNode first = code.getFirst();
        Set<AbstractInsnNode> instructions = new HashSet<>();
        if (!(first instanceof MethodInsnNode call && call.name.equals("$jacocoInit"))
                && !(first instanceof LdcInsnNode load
                        && load.cst instanceof ConstantDynamic constant
                        && constant.getName().equals("$jacocoData"))) {
            return instructions;
        }
        AbstractInsnNode store = first.getNext().getOpcode() == Opcodes.CHECKCAST
                ? first.getNext().getNext()
                : first.getNext();
        for (AbstractInsnNode instruction : code) {
            if (instruction.getOpcode() == Opcodes.ALOAD
                    && store instanceof VarInsnNode array
                    && ((VarInsnNode) instruction).var == array.var) {
                Stream.iterate(instruction, AbstractInsnNode::getNext)
                        .limit(PROBE_LENGTH)
                        .forEach(instructions::add);
            }
        }
        return instructions;
    }

    /** Returns whether {@code method} has changed. It must have no other hooks yet. */
    static boolean rewriteMethod(MethodNode method) {
        int formerSize = method.instructions.size();
        CrashRewriter rewriter = new CrashRewriter(method);
        List<AbstractInsnNode> blockStarts = method.tryCatchBlocks.stream()
                .filter(block -> block.type == null || ERROR_TYPES.contains(block.type))
                .map(block -> block.handler)
                .distinct()
                .filter(rewriter::hasEffects)
                .map(rewriter::findBlockStart)
                .toList();
        blockStarts.forEach(
                start -> method.instructions.insertBefore(start, callHook(CrashHooks.class, "skipBlock", "()V")));
        for (AbstractInsnNode instruction : method.instructions.toArray()) {
            if (instruction instanceof MethodInsnNode call
                    && call.getOpcode() != Opcodes.INVOKESPECIAL
                    && LOCK_CLASS.matcher(call.owner).matches()) {
                rewriter.rewriteLockCall(call);
            }
        }
        return method.instructions.size() > formerSize;
    }

    /** Returns whether {@code handler} does more than release monitors and other state of the thread, and throw its exception again. */
    private boolean hasEffects(LabelNode handler) {
        List<AbstractInsnNode> instructions = Stream.<AbstractInsnNode>iterate(
                        handler, Objects::nonNull, AbstractInsnNode::getNext)
                .filter(instruction -> instruction.getOpcode() >= 0 && !probeInstructions.contains(instruction))
                .takeWhile(instruction -> instruction.getOpcode() != Opcodes.ATHROW)
                .toList();
        if (instructions.isEmpty()
                || !(instructions.get(0) instanceof VarInsnNode store)
                || !(instructions.get(instructions.size() - 1) instanceof VarInsnNode load)
                || store.var != load.var) {
            return true;
        }
        return instructions.stream()
                .anyMatch(instruction -> instruction instanceof JumpInsnNode jump
                        ? code.indexOf(jump.label) < code.indexOf(handler)
                                || code.indexOf(jump.label) > code.indexOf(load)
                        : hasEffect(instruction));
    }

    private static boolean hasEffect(AbstractInsnNode instruction) {
        int opcode = instruction.getOpcode();
        return instruction instanceof MethodInsnNode call
                ? !THREAD_STATE_METHOD.matcher(call.owner + "." + call.name).matches()
                : opcode == Opcodes.PUTFIELD
                        || opcode == Opcodes.PUTSTATIC
                        || (opcode >= Opcodes.IASTORE && opcode <= Opcodes.SASTORE)
                        || (opcode >= Opcodes.TABLESWITCH && opcode <= Opcodes.RETURN);
    }

    /** A compiler lets a handler cover its own first instructions, where a throw would never end. */
    private AbstractInsnNode findBlockStart(LabelNode handler) {
        AbstractInsnNode start = handler;
        while (start.getOpcode() < 0 || isCovered(start, handler)) {
            start = start.getNext();
        }
        return start;
    }

    private boolean isCovered(AbstractInsnNode instruction, LabelNode handler) {
        int index = code.indexOf(instruction);
        return method.tryCatchBlocks.stream()
                .anyMatch(block -> block.handler.equals(handler)
                        && code.indexOf(block.start) < index
                        && index < code.indexOf(block.end));
    }

    private void rewriteLockCall(MethodInsnNode call) {
        MethodInsnNode recordLock = callHook(CrashHooks.class, "recordLock", "(" + LOCK + "Z)Z");
        switch (call.name) {
            case "lock", "lockInterruptibly" ->
                code.insert(call, createList(new InsnNode(Opcodes.ICONST_1), recordLock, new InsnNode(Opcodes.POP)));
            case "tryLock" -> code.insert(call, recordLock);
            case "unlock" -> {
                code.insertBefore(
                        call,
                        createList(
                                new InsnNode(Opcodes.DUP),
                                callHook(CrashHooks.class, "recordUnlock", "(" + LOCK + ")V")));
                return;
            }
            default -> {
                return;
            }
        }
        code.insertBefore(
                call,
                call.desc.startsWith("()")
                        ? createList(new InsnNode(Opcodes.DUP))
                        // The receiver is below the timeout and its unit.
                        : createList(
                                new VarInsnNode(Opcodes.ASTORE, method.maxLocals),
                                new VarInsnNode(Opcodes.LSTORE, method.maxLocals + 1),
                                new InsnNode(Opcodes.DUP),
                                new VarInsnNode(Opcodes.LLOAD, method.maxLocals + 1),
                                new VarInsnNode(Opcodes.ALOAD, method.maxLocals)));
    }
}
