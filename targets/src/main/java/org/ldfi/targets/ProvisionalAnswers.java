package org.ldfi.targets;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.TargetException;

/**
 * The answers of a target that a later discovery can invalidate, such as that of a call's name. The caller must draw no conclusion
 * before they are confirmed.
 */
public interface ProvisionalAnswers {
    /** Begins a search that keeps its state in {@code directory}, where an earlier process has left results if {@code isResumed}. */
    void beginSearch(Path directory, boolean isResumed);

    /** Returns why the answers so far are invalid, or null. The caller must then discard them all, and ask again. */
    @Nullable
    String pollInvalidation();

    /**
     * Waits until the answers so far are final, and returns null; or returns why they are invalid, as {@link
     * #pollInvalidation} does.
     */
    @Nullable
    String awaitConfirmation() throws TargetException;

    /** Returns how long {@link #awaitConfirmation} takes for each late failure that it repeats. */
    Duration getLateWindow();

    /** Returns what the verdict must say about all runs so far, such as the failures that further runs refuted. */
    List<String> listNotices();

    /** Makes the target answer without the window for late work. No verdict may follow. */
    default void skipLateWork() {}

    /** Makes all work in progress, and all further work, fail soon. It does not wait. */
    void abortWork();
}
