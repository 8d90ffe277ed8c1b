package org.ldfi.targets.http;

import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.ldfi.targets.http.proxy.IdleCommand;
import org.ldfi.targets.http.proxy.LateCall;

/** Finds the plain TCP commands that a system without requests keeps sending, such as polls. Thread-safe. */
final class BackgroundCommands {
    /** A command that arrives in two of these intervals is periodic, and no part of the start. */
    private static final Duration INTERVAL = Duration.ofMillis(1100);

    /** A poll that came after some delay comes again within a few such delays. */
    private static final int DELAY_FACTOR = 3;

    private final CallNames names;
    private final AtomicBoolean hasWatched = new AtomicBoolean();

    BackgroundCommands(CallNames names) {
        this.names = names;
    }

    /** Finds the frequent polls of {@code copy}, which has served no request, unless an earlier call has. */
    void watchFirstCopy(SystemCopy copy) throws InterruptedException {
        if (!hasWatched.getAndSet(true)) {
            Thread.sleep(INTERVAL.toMillis());
            Set<String> texts = copy.getRegistry().pollIdleCommands().stream()
                    .map(IdleCommand::text)
                    .collect(Collectors.toSet());
            Thread.sleep(texts.isEmpty() ? 0 : INTERVAL.toMillis());
            markCommands(copy, command -> texts.contains(command.text()));
        }
    }

    /** Restarts {@code copy}, and watches for at most {@code window} whether it sends the late {@code command} without any request. */
    void watchIdleCopy(SystemCopy copy, LateCall command, Duration window) throws IOException, InterruptedException {
        copy.restartSystem();
        // Discards the commands from before the restart. Those of the start itself are never reported as idle.
        copy.getRegistry().pollIdleCommands();
        Thread.sleep(INTERVAL.toMillis()
                + Math.min(window.toMillis(), DELAY_FACTOR * command.delay().toMillis()));
        markCommands(copy, idle -> idle.callName().equals(command.callName()));
    }

    private void markCommands(SystemCopy copy, Predicate<IdleCommand> isPeriodic) {
        copy.getRegistry().pollIdleCommands().stream().filter(isPeriodic).forEach(names::markBackground);
    }
}
