package org.ldfi.simulation;

import java.lang.management.ManagementFactory;
import org.junit.platform.launcher.LauncherSession;
import org.junit.platform.launcher.LauncherSessionListener;

/**
 * A retransformation clears the breakpoints of its class. So under a debugger, the {@link Instrumenter} starts before JUnit loads the
 * test classes. It is public only for the service loader.
 */
public final class DebugSessionListener implements LauncherSessionListener {
    @Override
    public void launcherSessionOpened(LauncherSession session) {
        if (ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .anyMatch(argument -> argument.startsWith("-agentlib:jdwp") || argument.startsWith("-Xrunjdwp"))) {
            Instrumenter.installTransformer();
        }
    }
}
