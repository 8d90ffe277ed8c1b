package org.ldfi.simulation;

import org.junit.platform.launcher.LauncherSession;
import org.junit.platform.launcher.LauncherSessionListener;
import org.slf4j.LoggerFactory;

/**
 * Starts the {@link Instrumenter} before the first test. A later retransformation would clear breakpoints, and would miss an object such
 * as {@code Thread::sleep} that exists already. It is public only for the service loader.
 */
public final class InstrumentationStarter implements LauncherSessionListener {
    @Override
    public void launcherSessionOpened(LauncherSession session) {
        try {
            Instrumenter.installTransformer();
        } catch (IllegalStateException e) {
            // The other tests need no agent, and each simulation tries again.
            LoggerFactory.getLogger(InstrumentationStarter.class).warn("cannot attach the agent of ldfi", e);
        }
    }
}
