package org.ldfi.cluster.launch;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.ldfi.model.InputException;

/** The heap limits of the local nodes, in MiB. A JVM starts small and grows towards its limit only if it must. */
public record JvmSizing(long coordinatorHeapMib, long workerHeapMib) {
    /** Metaspace, compiled code, thread stacks and network buffers. */
    private static final long COORDINATOR_OVERHEAD_MIB = 384;

    private static final long WORKER_OVERHEAD_MIB = 128;
    private static final long MIN_COORDINATOR_HEAP_MIB = 1024;
    private static final long MAX_COORDINATOR_HEAP_MIB = 8192;
    private static final long MIN_WORKER_HEAP_MIB = 128;
    private static final long MIN_HEAP_PER_SLOT_MIB = 16;
    private static final long MAX_HEAP_PER_SLOT_MIB = 4096;
    private static final long YOUNG_GENERATION_MIB = 64;

    /** Each growth of the old generation costs a full collection. Pages take memory only once they are used. */
    private static final long INITIAL_OLD_GENERATION_MIB = 192;

    /** A full collection takes about 3 ms for each live MiB, and a worker that pauses for 2 s loses its leases. */
    private static final long MAX_STOP_THE_WORLD_HEAP_MIB = 768;

    /** The nodes' share of the machine's memory, and the coordinators' share of that. */
    private static final double MEMORY_FRACTION = 0.85;

    private static final double COORDINATOR_FRACTION = 0.2;

    /** A node that is alone on its machine leaves memory for the page cache, or for a target's processes. */
    private static final double SINGLE_NODE_HEAP_FRACTION = 0.7;

    /** What a worker uses outside its heap at the most, while it compiles the solver. */
    private static final long PEAK_WORKER_OVERHEAD_MIB = 224;

    /** The optimizing compiler competes with the work during a node's first minutes; journal/jvm-options.md. */
    private static final String INLINING_OPTION = "-XX:FreqInlineSize=100";

    private static final Path HUGE_PAGE_SETTING = Path.of("/sys/kernel/mm/transparent_hugepage/enabled");

    /** Returns the memory of this machine or container. */
    public static long getMachineMemoryMib() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    }

    /** Divides {@code memoryMib} among the nodes, or throws {@link InputException} if they cannot fit. */
    public static JvmSizing fitNodes(long memoryMib, int coordinatorCount, int workerCount, int workerSlots) {
        long budgetMib = (long) (memoryMib * MEMORY_FRACTION);
        long minWorkerMib = MIN_WORKER_HEAP_MIB + MIN_HEAP_PER_SLOT_MIB * (workerSlots - 1) + WORKER_OVERHEAD_MIB;
        long minCoordinatorMib = MIN_COORDINATOR_HEAP_MIB + COORDINATOR_OVERHEAD_MIB;
        long neededMib = coordinatorCount * minCoordinatorMib + workerCount * minWorkerMib;
        if (neededMib > budgetMib) {
            throw new InputException(
                    ("%d coordinators and %d workers need at least %d MiB, but %d of this machine's %d MiB"
                                    + " are available to them, enough for %d workers; use fewer --workers with more --slots")
                            .formatted(
                                    coordinatorCount,
                                    workerCount,
                                    neededMib,
                                    budgetMib,
                                    memoryMib,
                                    Math.max(0, budgetMib - coordinatorCount * minCoordinatorMib) / minWorkerMib));
        }
        long spareMib = budgetMib - neededMib;
        long coordinatorHeapMib = Math.min(
                MAX_COORDINATOR_HEAP_MIB,
                MIN_COORDINATOR_HEAP_MIB + (long) (spareMib * COORDINATOR_FRACTION) / Math.max(1, coordinatorCount));
        long workersMib = budgetMib - coordinatorCount * (coordinatorHeapMib + COORDINATOR_OVERHEAD_MIB);
        return new JvmSizing(
                coordinatorHeapMib,
                Math.min(
                        MAX_HEAP_PER_SLOT_MIB * workerSlots,
                        workersMib / Math.max(1, workerCount) - WORKER_OVERHEAD_MIB));
    }

    /** Sizes a node that has {@code memoryMib} to itself, or throws {@link InputException} if that is too little. */
    public static JvmSizing fitSingleNode(long memoryMib, int workerSlots) {
        long minMemoryMib = MIN_WORKER_HEAP_MIB + PEAK_WORKER_OVERHEAD_MIB;
        if (memoryMib < minMemoryMib) {
            throw new InputException("a node needs at least " + minMemoryMib + " MiB of memory, but has " + memoryMib);
        }
        long heapMib = Math.min((long) (memoryMib * SINGLE_NODE_HEAP_FRACTION), memoryMib - PEAK_WORKER_OVERHEAD_MIB);
        return new JvmSizing(
                Math.min(MAX_COORDINATOR_HEAP_MIB, heapMib), Math.min(MAX_HEAP_PER_SLOT_MIB * workerSlots, heapMib));
    }

    public List<String> listCoordinatorOptions() {
        return List.of(
                "-Xmx" + coordinatorHeapMib + "m",
                "-Xms" + Math.min(512, coordinatorHeapMib) + "m",
                "-XX:+UseG1GC",
                // Pauses must stay well below the election timeout.
                "-XX:MaxGCPauseMillis=50",
                "-XX:MaxNewSize=" + Math.min(384, coordinatorHeapMib / 2) + "m",
                "-XX:ActiveProcessorCount=" + Math.min(8, Runtime.getRuntime().availableProcessors()),
                INLINING_OPTION,
                "-XX:+PerfDisableSharedMem",
                // A quarter more results a second; journal/scaling.md.
                offersHugePages() ? "-XX:+UseTransparentHugePages" : "-XX:-UseTransparentHugePages");
    }

    /** Returns whether the kernel gives huge pages to a process that asks. Otherwise asking is useless, or warns. */
    private static boolean offersHugePages() {
        try {
            return Files.readString(HUGE_PAGE_SETTING).contains("[madvise]");
        } catch (IOException exception) {
            return false;
        }
    }

    public List<String> listWorkerOptions(int workerSlots) {
        long youngMib = Math.min(YOUNG_GENERATION_MIB * workerSlots, workerHeapMib / 4);
        List<String> options = new ArrayList<>(List.of(
                "-Xmx" + workerHeapMib + "m",
                "-Xms" + Math.min(workerHeapMib, youngMib + INITIAL_OLD_GENERATION_MIB) + "m",
                // A campaign's unused solver caches last 20 s for each free GiB; journal/worker-memory.md.
                "-XX:SoftRefLRUPolicyMSPerMB=20",
                // Sizes the compiler and I/O thread pools for the worker's share of the machine.
                "-XX:ActiveProcessorCount="
                        + Math.min(workerSlots + 1, Runtime.getRuntime().availableProcessors()),
                INLINING_OPTION,
                "-XX:+PerfDisableSharedMem"));
        if (workerHeapMib > MAX_STOP_THE_WORLD_HEAP_MIB) {
            options.addAll(List.of("-XX:+UseG1GC", "-XX:MaxNewSize=" + workerHeapMib / 4 + "m"));
            if (workerSlots > 1) {
                // The proxies of real services run in this JVM, and a pause of 60 ms voids every run that it delays.
                options.add("-XX:MaxGCPauseMillis=30");
            }
        } else {
            // A collection stops every slot, so it gets as many threads.
            options.add(workerSlots == 1 ? "-XX:+UseSerialGC" : "-XX:+UseParallelGC");
            options.addAll(List.of("-Xmn" + youngMib + "m", "-XX:MinHeapFreeRatio=20"));
        }
        return options;
    }
}
