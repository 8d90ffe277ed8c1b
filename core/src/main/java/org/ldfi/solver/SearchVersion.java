package org.ldfi.solver;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Objects;

/**
 * Identifies the code that turns results into tasks. Task ids, jobs and answers have a meaning only within
 * one search version. The build computes it from the sources without their comments, so no change can be overlooked;
 * core/pom.xml lists them. Of the dependencies it covers only fastutil, so an update of any other allows a rolling restart.
 *
 * <p>Its first 16 bits are the <em>evidence version</em>, within which the judgements and observations of the guarded search
 * keep their meaning. {@code EvidenceVersionTest} fails if a change needs a new one.
 */
public final class SearchVersion {
    /** A new value must differ from those of all releases: 0xa365, 0x9f0d, 0x6e86, 0xdd57, 0x8f01 (0.5.0 and 0.6.0) and this one. */
    private static final long EVIDENCE_VERSION = 0x8f02;

    private static final int DIGEST_BIT_COUNT = 48;

    public static final long CURRENT = (EVIDENCE_VERSION << DIGEST_BIT_COUNT) | readDigest();

    private SearchVersion() {}

    /** Returns whether this version can learn from the guarded search's results under {@code searchVersion}. */
    public static boolean hasCurrentEvidence(long searchVersion) {
        return searchVersion >>> DIGEST_BIT_COUNT == EVIDENCE_VERSION;
    }

    private static long readDigest() {
        try (InputStream input = Objects.requireNonNull(
                SearchVersion.class.getResourceAsStream("search-version"), "the build wrote no search-version")) {
            return HexFormat.fromHexDigitsToLong(
                    new String(input.readNBytes(DIGEST_BIT_COUNT / 4), StandardCharsets.US_ASCII));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
