package org.ldfi.simulation;

import java.lang.reflect.Field;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/**
 * Makes the jitter of a {@code Retry} repeat in one experiment. Resilience4j takes it from {@link Math#random}, and has no hook for that. A pass
 * finds the positions at which a handler draws a number and then starts a backoff, and the next pass seeds the JVM's generator there. All other
 * numbers stay random, because equal ids in two invocations could hide a duplicate.
 */
final class BackoffJitter {
    private static final long STATE_MASK = (1L << 48) - 1;
    private static final AtomicLong GENERATOR_STATE = findGeneratorState();
    /** A pass that seeds the generator excludes all other passes. */
    private static final ReadWriteLock GENERATOR_LOCK = new ReentrantReadWriteLock();

    private final long seed;
    private final Set<Long> seededPositions = new HashSet<>();
    private final Set<Long> newPositions = new HashSet<>();
    private long resumedState;
    private @Nullable Long savedState;

    BackoffJitter(long seed) {
        this.seed = seed;
    }

    /** Runs {@code pass}, and returns whether all its jitter was seeded. */
    boolean runPass(Runnable pass) {
        Lock lock = seededPositions.isEmpty() ? GENERATOR_LOCK.readLock() : GENERATOR_LOCK.writeLock();
        newPositions.clear();
        lock.lock();
        try {
            pass.run();
        } finally {
            restoreGenerator();
            lock.unlock();
        }
        return !seededPositions.addAll(newPositions);
    }

    /** Call it whenever a handler's code goes on. {@code position} is a hash of its input and of all that it has seen. */
    void resumeHandler(long position) {
        restoreGenerator();
        resumedState = GENERATOR_STATE.get();
        if (!seededPositions.isEmpty() && seededPositions.contains(position)) {
            savedState = resumedState;
            GENERATOR_STATE.set(new SplittableRandom(31 * position + seed).nextLong() & STATE_MASK);
        }
    }

    void startBackoff(long position) {
        if (GENERATOR_STATE.get() != resumedState) {
            newPositions.add(position);
        }
    }

    private void restoreGenerator() {
        if (savedState != null) {
            GENERATOR_STATE.set(savedState);
            savedState = null;
        }
    }

    /** If the JVM hides that state, jitter makes two runs differ, and the campaign gives no verdict. */
    private static AtomicLong findGeneratorState() {
        try {
            Field unsafeField = Class.forName("sun.misc.Unsafe").getDeclaredField("theUnsafe");
            unsafeField.setAccessible(true);
            Object unsafe = unsafeField.get(null);
            Field generatorField = Class.forName("java.lang.Math$RandomNumberGeneratorHolder")
                    .getDeclaredField("randomNumberGenerator");
            Object generator = readObject(
                    unsafe,
                    inspectField(unsafe, "staticFieldBase", generatorField),
                    inspectField(unsafe, "staticFieldOffset", generatorField));
            return (AtomicLong) readObject(
                    unsafe,
                    generator,
                    inspectField(unsafe, "objectFieldOffset", Random.class.getDeclaredField("seed")));
        } catch (ReflectiveOperationException | RuntimeException e) {
            return new AtomicLong();
        }
    }

    private static Object inspectField(Object unsafe, String methodName, Field field)
            throws ReflectiveOperationException {
        return unsafe.getClass().getMethod(methodName, Field.class).invoke(unsafe, field);
    }

    private static Object readObject(Object unsafe, Object owner, Object offset) throws ReflectiveOperationException {
        return unsafe.getClass()
                .getMethod("getObject", Object.class, long.class)
                .invoke(unsafe, owner, offset);
    }
}
