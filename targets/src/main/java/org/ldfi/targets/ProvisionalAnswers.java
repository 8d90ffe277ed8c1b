package org.ldfi.targets;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.TargetException;

/**
 * The answers of a target that a later discovery can invalidate, such as that of a call's name. The caller must draw no conclusion
 * before they are confirmed.
 */
public interface ProvisionalAnswers {
    /**
     * Begins a search that keeps its state in {@code directory}. If {@code isResumed}, returns why that state is invalid; otherwise returns null.
     */
    @Nullable
    String beginSearch(Path directory, boolean isResumed);

    /** Returns why the answers so far are invalid, or null. The caller must then discard them all, and ask again. */
    @Nullable
    String pollInvalidation();

    /**
     * Waits until the answers so far are final, and returns null; or returns why they are invalid, as {@link
     * #pollInvalidation} does.
     *
     * @param onWait receives the expected length of the wait
     */
    @Nullable
    String awaitConfirmation(Consumer<Duration> onWait) throws TargetException;

    /** Returns how long {@link #awaitConfirmation} takes at least, after a new kind of run. */
    Duration getLateWindow();

    /** Returns what the verdict must say about all runs so far, such as the failures that further runs refuted. */
    List<String> listNotices();

    /** Makes the target answer without the window for late work. No verdict may follow. */
    default void skipLateWork() {}

    /** Makes all work in progress, and all further work, fail soon. It does not wait. */
    void abortWork();
}
