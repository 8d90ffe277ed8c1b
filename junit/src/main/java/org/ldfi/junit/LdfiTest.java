package org.ldfi.junit;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test method that defines its {@link org.ldfi.simulation.Simulation} parameter. The method is called again for each run. The
 * test passes only if no set of up to {@link #maxFaults} faults makes a run fail.
 */
@Documented
@Test
@ExtendWith(LdfiExtension.class)
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
public @interface LdfiTest {
    /** The most faults in one set. */
    int maxFaults() default 3;

    /** The requests, each as {@code key=value} pairs with commas between them. */
    String[] requests() default "";

    /** The seeds of {@link org.ldfi.simulation.CallContext#getRandom}, and of the jitter of a {@code Retry}. */
    long[] seeds() default 1;

    /** The kinds to inject. A simulation has all those of a mesh. */
    String[] faultKinds() default {"crash", "drop-request", "drop-response", "zone-outage", "host-outage"};

    /** Globs of the fault ids to leave out, such as {@code crash:database.*}. */
    String[] exclude() default {};

    /** The test fails without a verdict after this time. Zero sets no limit. */
    int maxDurationSeconds() default 600;

    /** A fault set, as a failure prints it. It runs once on the test's thread, in place of the search, and the test cannot pass. */
    String replay() default "";
}
