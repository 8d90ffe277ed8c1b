package org.ldfi.targets.services.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.InputException;
import org.ldfi.model.TargetException;
import org.ldfi.targets.services.config.ServicesFile;
import org.ldfi.targets.services.naming.CallNames;
import org.ldfi.targets.services.process.LeaseQueue.Priority;
import org.ldfi.targets.state.OutsideFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copies of the system that the targets of one process share. Runs spend most of their time waiting for timeouts and
 * restarts, so further copies start on demand, once the first has shown that this is safe. Thread-safe.
 */
public final class SandboxPool implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SandboxPool.class);
    private static final int INITIAL_COPY_COUNT = 8;
    private static final int MAX_COPIES_PER_PROCESSOR = 4;
    /** Starts use processors and runs mostly wait, so further copies need this ratio of run time to start time. */
    private static final int MIN_RUN_TO_START_RATIO = 4;

    private final ServicesFile file;
    private final CallNames names;
    private final ServiceHost host;
    private final Path revocationFile;
    private final OutsideFiles outsideFiles;
    private final SandboxBudget budget = new SandboxBudget();
    private final Map<Sandbox, Integer> usedSlotsByCopy = new LinkedHashMap<>();
    private final LeaseQueue queue;
    private final Thread shutdownHook = new Thread(this::stopCopies, "stop-services");
    private final List<Deployment.AddressSwap> pendingSwaps = new ArrayList<>();
    private @Nullable DirectoryState directoryAtStart;
    private @Nullable InputException startFailure;
    private int copyLimit = 1;
    private int failedStartCount;
    private int exclusiveLeaseCount;
    private boolean isReduced;
    private boolean isSingleCopyForced;
    private Set<String> outsideResources = Set.of();
    private boolean hasWorkingCopy;
    private boolean isClosed;

    /** What a lease is for. */
    public enum LeaseKind {
        /** A run that others may overlap. */
        SHARED,
        EXCLUSIVE,
        /** An exclusive lease that goes before all others. Failures are reported only after such a run. */
        CONTROL,
        /** A shared lease that goes before all others. */
        SHARED_CONTROL,
        /** An exclusive lease for which a further copy starts, if none is free. Its holder mostly waits. */
        WATCH
    }

    /** The use of one copy. With an exclusive lease, whatever happens in the copy is the holder's own effect. */
    public record Lease(SandboxPool pool, Sandbox sandbox, int slotCount, boolean isExclusive, boolean keepsReservation)
            implements AutoCloseable {
        @Override
        public void close() {
            pool.releaseSlots(this);
        }
    }

    public SandboxPool(ServicesFile file, CallNames names, ServiceHost host, Path revocationFile) {
        this.revocationFile = revocationFile;
        this.file = file;
        this.names = names;
        this.host = host;
        this.queue = new LeaseQueue(host.getTime());
        this.outsideFiles = new OutsideFiles(
                () -> Stream.concat(Stream.of(file.directory()), file.buildWatch().findNamedPaths().stream())
                        .toList());
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Returns how many copies run experiments at most. */
    public static int countCopies(ServicesFile file) {
        if (file.copyCount() != null) {
            return file.copyCount();
        }
        int processorCount = Runtime.getRuntime().availableProcessors();
        return canRunCopies(file)
                ? Math.min(ServicesFile.MAX_COPY_COUNT, MAX_COPIES_PER_PROCESSOR * processorCount)
                : 1;
    }

    /** Returns whether an experiment that finds every copy busy should start another. */
    private boolean isCopyWorthStarting() {
        int copyCount = usedSlotsByCopy.size();
        if (file.copyCount() != null
                || copyCount >= countCopies(file)
                || copyCount < Math.min(INITIAL_COPY_COUNT, Runtime.getRuntime().availableProcessors())) {
            return copyCount < countCopies(file);
        }
        // A copy that is still starting is assumed to take as long as the first start did.
        long firstStartNanos = listCopies().get(0).getTimes().getFirstStartNanos();
        return listCopies().stream()
                        .map(Sandbox::getTimes)
                        .mapToLong(times -> times.getRunNanos()
                                - MIN_RUN_TO_START_RATIO * Math.max(firstStartNanos, times.getStartNanos()))
                        .sum()
                > 0;
    }

    /** Commands for the whole system may use state that copies would share. */
    private static boolean canStartCopies(ServicesFile file) {
        return file.hasOnlyFreePorts() && file.commands().equals(new ServicesFile.Commands(null, null, null, null));
    }

    /** A check that is not keyed by the run may read state that copies share. */
    private static boolean canRunCopies(ServicesFile file) {
        return canStartCopies(file) && (file.expectation().command() == null || file.usesRunId());
    }

    /** Returns whether further copies may only await late work, for which no check matters, while the first is idle. */
    private boolean hasWatchOnlyCopies() {
        return file.copyCount() == null && canStartCopies(file) && file.hasUnkeyedCheck();
    }

    /** Waits for a running copy. A lease for a control run disregards {@code priority}. */
    public Lease acquireLease(LeaseKind kind, Priority priority)
            throws TargetException, IOException, InterruptedException {
        while (true) {
            Lease lease = reserveSlots(kind, priority);
            boolean isUsable = false;
            try {
                isUsable = lease.sandbox().isHealthy() || (lease.isExclusive() && startCopy(lease.sandbox()));
                if (isUsable) {
                    return lease;
                }
            } finally {
                if (!isUsable) {
                    lease.close();
                }
            }
        }
    }

    /** Allows further copies, after {@code sandbox} has served requests without faults. */
    public synchronized void allowCopies(Sandbox sandbox) throws IOException {
        if (hasWorkingCopy) {
            return;
        }
        hasWorkingCopy = true;
        outsideResources = sandbox.getProcesses().findOutsideResources();
        int affordableCount = budget.countAffordableCopies(sandbox, file);
        if (file.copyCount() != null) {
            copyLimit = Math.min(file.copyCount(), affordableCount);
        } else if (!isReduced
                && outsideResources.isEmpty()
                && directoryAtStart != null
                && directoryAtStart.equals(DirectoryState.read(file.directory()).removeLogs())) {
            copyLimit = Math.min(ServicesFile.MAX_COPY_COUNT, affordableCount);
        }
        notifyAll();
    }

    /** Returns whether copies run side by side, and the file does not set their number. */
    public synchronized boolean isReducible() {
        return file.copyCount() == null && usedSlotsByCopy.size() > 1;
    }

    /** Goes on with one copy, and returns whether that is new. */
    public synchronized boolean reduceToOneCopy() {
        boolean isNew = !isReduced;
        isReduced = true;
        copyLimit = 1;
        return isNew;
    }

    /** Returns how many copies can run experiments, as far as the first one has shown. */
    public synchronized int countUsableCopies() {
        return Math.min(countCopies(file), copyLimit);
    }

    /** Returns whether the file or the first copy has shown that copies could share state, or the pool is {@linkplain #reduceToOneCopy reduced}. */
    public synchronized boolean allowsOnlyOneCopy() {
        return (hasWorkingCopy || isReduced ? countUsableCopies() : countCopies(file)) <= 1;
    }

    /** If {@code lease} holds the only copy, keeps that for the further work on a failure. */
    public synchronized void reserveCopy(Lease lease) {
        if (lease.isExclusive() && allowsOnlyOneCopy() && !queue.isEmpty()) {
            queue.reserveCopy();
        }
    }

    /** Returns whether a first run, or the work on a failure, is waiting for the only copy. */
    public synchronized boolean hasUrgentRequest() {
        return allowsOnlyOneCopy() && queue.hasUrgentRequest();
    }

    /** Returns how many of the usable copies have no lease, or are not started yet. */
    public synchronized int countAvailableCopies() {
        return (int) Math.max(
                0,
                countUsableCopies()
                        - usedSlotsByCopy.values().stream()
                                .filter(usedCount -> usedCount > 0)
                                .count());
    }

    /** Returns whether experiments have run side by side although the file does not say that this is safe. */
    public synchronized boolean hasUndeclaredCopies() {
        return isReducible() && canRunCopies(file);
    }

    /** While {@code isForced}, all copies but the first are stopped before any lease is given. */
    public synchronized void forceSingleCopy(boolean isForced) {
        isSingleCopyForced = isForced;
        notifyAll();
    }

    /** Applies {@code swap} to the first copy, which restarts, and stops all others before the next lease is given. */
    public synchronized void swapAddresses(Deployment.AddressSwap swap) {
        pendingSwaps.add(swap);
    }

    /** Describes the servers and files outside the system that the first copy held open after its first requests. */
    public synchronized Set<String> getOutsideResources() {
        return outsideResources;
    }

    public OutsideFiles getOutsideFiles() {
        return outsideFiles;
    }

    public synchronized List<Sandbox> listCopies() {
        return List.copyOf(usedSlotsByCopy.keySet());
    }

    public synchronized void checkOpen() throws TargetException {
        if (isClosed) {
            throw TargetException.ofInfrastructure("the services have been stopped");
        }
        if (Files.exists(revocationFile)) {
            throw TargetException.ofInfrastructure("another process stopped the services while this worker was paused");
        }
    }

    /** Requests of one priority are served in order, so that shared leases do not starve an exclusive one; but see {@link #findSharedCopy}. */
    private synchronized Lease reserveSlots(LeaseKind requestedKind, Priority priority)
            throws TargetException, IOException, InterruptedException {
        LeaseKind kind = requestedKind == LeaseKind.SHARED_CONTROL ? LeaseKind.SHARED : requestedKind;
        boolean isControl = requestedKind == LeaseKind.CONTROL || requestedKind == LeaseKind.SHARED_CONTROL;
        LeaseQueue.Request request = queue.addRequest(isControl ? Priority.CONTROL : priority);
        try {
            while (true) {
                checkOpen();
                if (startFailure != null) {
                    throw startFailure;
                }
                Duration delay = queue.getDelay(request);
                if (!delay.isZero()) {
                    host.getTime().awaitNotification(this, delay);
                    continue;
                }
                Sandbox sandbox = queue.isFirst(request) ? chooseCopy(kind) : findSharedCopy(kind);
                if (sandbox != null) {
                    int slotCount = kind != LeaseKind.SHARED || !sandbox.isHealthy() ? file.concurrency() : 1;
                    usedSlotsByCopy.merge(sandbox, slotCount, Integer::sum);
                    exclusiveLeaseCount += slotCount == file.concurrency() ? 1 : 0;
                    return new Lease(
                            this, sandbox, slotCount, slotCount == file.concurrency(), request.keepsReservation());
                }
                wait();
            }
        } finally {
            queue.removeRequest(request);
            notifyAll();
        }
    }

    /**
     * Returns a copy that a shared lease may join out of order. While another copy has an exclusive lease, the exclusive requests before it get
     * their turns there.
     */
    private @Nullable Sandbox findSharedCopy(LeaseKind kind) {
        if (kind != LeaseKind.SHARED || exclusiveLeaseCount == 0 || isReduced || isSingleCopyForced) {
            return null;
        }
        return usedSlotsByCopy.entrySet().stream()
                .filter(entry -> entry.getValue() > 0
                        && entry.getValue() < file.concurrency()
                        && entry.getKey().isHealthy())
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElse(null);
    }

    private @Nullable Sandbox chooseCopy(LeaseKind kind) throws IOException {
        boolean mustReduce =
                !pendingSwaps.isEmpty() || ((isReduced || isSingleCopyForced) && usedSlotsByCopy.size() > 1);
        if (mustReduce && usedSlotsByCopy.values().stream().anyMatch(usedCount -> usedCount > 0)) {
            return null;
        }
        if (mustReduce) {
            List<Sandbox> otherCopies = listCopies().subList(1, usedSlotsByCopy.size());
            otherCopies.forEach(usedSlotsByCopy::remove);
            closeCopies(otherCopies);
        }
        if (!pendingSwaps.isEmpty()) {
            Sandbox replacement = listCopies().get(0).swapAddresses(pendingSwaps, host, revocationFile);
            pendingSwaps.clear();
            usedSlotsByCopy.clear();
            usedSlotsByCopy.put(replacement, 0);
        }
        Map<Sandbox, Integer> candidates = new LinkedHashMap<>(usedSlotsByCopy);
        if (hasWatchOnlyCopies() && copyLimit > 1) {
            candidates.keySet().removeIf(sandbox -> sandbox.equals(listCopies().get(0)) == (kind == LeaseKind.WATCH));
            if (usedSlotsByCopy.entrySet().stream()
                    .anyMatch(entry -> entry.getValue() > 0 && !candidates.containsKey(entry.getKey()))) {
                return null;
            }
        }
        Sandbox best = candidates.entrySet().stream()
                .filter(entry -> entry.getValue()
                        < (kind != LeaseKind.SHARED || !entry.getKey().isHealthy() ? 1 : file.concurrency()))
                // Shared leases fill the busiest copy, which keeps others free for exclusive ones.
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElse(null);
        boolean needsCopy = best == null && (kind == LeaseKind.WATCH || isCopyWorthStarting());
        if (!needsCopy || usedSlotsByCopy.size() >= (isSingleCopyForced ? 1 : copyLimit)) {
            return best;
        }
        if (usedSlotsByCopy.isEmpty() && (canRunCopies(file) || hasWatchOnlyCopies())) {
            directoryAtStart = DirectoryState.read(file.directory()).removeLogs();
        }
        return new Sandbox(
                file,
                names,
                outsideFiles,
                host,
                revocationFile,
                usedSlotsByCopy.isEmpty() || listCopies().get(0).needsPrepare());
    }

    /** Returns false if {@code sandbox} cannot run beside the others, as when a service has a second, fixed port. */
    private boolean startCopy(Sandbox sandbox) throws TargetException, IOException, InterruptedException {
        try {
            sandbox.restartSystem();
            return true;
        } catch (InputException e) {
            synchronized (this) {
                checkOpen();
                if (usedSlotsByCopy.size() == 1) {
                    startFailure = e;
                    throw e;
                }
                usedSlotsByCopy.remove(sandbox);
                // One failure may be a port that another program took, and the next copy gets new ports.
                copyLimit = ++failedStartCount > 1 ? Math.min(copyLimit, usedSlotsByCopy.size()) : copyLimit;
            }
            LOGGER.info("a further copy of the services did not start: {}", e.getMessage());
            sandbox.close();
            return false;
        }
    }

    private synchronized void releaseSlots(Lease lease) {
        usedSlotsByCopy.computeIfPresent(lease.sandbox(), (key, usedCount) -> usedCount - lease.slotCount());
        exclusiveLeaseCount -= lease.isExclusive() ? 1 : 0;
        if (lease.keepsReservation()) {
            reserveCopy(lease);
        }
        notifyAll();
    }

    @Override
    public void close() {
        stopCopies();
        try {
            Files.deleteIfExists(revocationFile);
        } catch (IOException e) {
            LOGGER.warn("cannot delete {}: {}", revocationFile, e.toString());
        }
        try {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException e) {
            // The JVM is already shutting down, and the hook has nothing left to do.
        }
    }

    /** Makes all further work on the copies fail at once. Their processes keep running. */
    public synchronized void refuseLeases() {
        isClosed = true;
        notifyAll();
    }

    /** Stops the processes of the copies without a lease. The next lease starts them again. */
    public void stopIdleServices() throws IOException, InterruptedException {
        for (Sandbox sandbox : listCopies()) {
            try (Lease lease = reserveIdleCopy(sandbox)) {
                if (lease != null) {
                    sandbox.stopServices();
                }
            }
        }
    }

    private synchronized @Nullable Lease reserveIdleCopy(Sandbox sandbox) {
        if (!usedSlotsByCopy.replace(sandbox, 0, file.concurrency())) {
            return null;
        }
        exclusiveLeaseCount++;
        return new Lease(this, sandbox, file.concurrency(), true, false);
    }

    private void stopCopies() {
        refuseLeases();
        closeCopies(listCopies());
    }

    private static void closeCopies(List<Sandbox> copies) {
        SystemProcesses.closeInParallel(copies.stream().map(sandbox -> sandbox::close));
    }
}
