package org.ldfi.solver;

/**
 * The further audit runs that a target with cheap experiments can afford.
 *
 * @param maxListedCount every fault set runs if there are at most this many
 * @param sampleCount the number of random sets that run otherwise
 */
public record AuditExtension(int maxListedCount, int sampleCount) {
    public static final AuditExtension NONE = new AuditExtension(0, 0);
}
