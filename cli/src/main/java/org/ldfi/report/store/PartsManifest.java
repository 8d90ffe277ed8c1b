package org.ldfi.report.store;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.ScopeLimit;

/**
 * The content of {@code parts.json}, which is written first and marks a directory as that of a campaign with several parts.
 *
 * @param identity a digest of the identities of the parts; a directory accepts only an equal one
 * @param submissionKey the prefix of the parts' keys
 * @param limits what the mesh file has and no part tests
 * @param identityLimits those of the first run, which {@code identity} covers; null if they equal {@code limits}
 */
public record PartsManifest(
        String identity,
        String submissionKey,
        String targetSource,
        List<Part> parts,
        List<ScopeLimit> limits,

        @OptionalKey @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
        List<ScopeLimit> identityLimits) {
    public PartsManifest(
            String identity, String submissionKey, String targetSource, List<Part> parts, List<ScopeLimit> limits) {
        this(identity, submissionKey, targetSource, parts, limits, null);
    }

    /**
     * One flow in one scope, under at most one given fault.
     *
     * @param name the name of its output directory in {@code parts}
     * @param flow null if the file has a top-level entry
     * @param owner that of the flow
     * @param scope empty if the command line defines it
     */
    public record Part(
            String name, @Nullable String flow, @Nullable String owner, String scope, List<String> given) {
        public Part {
            if (!name.matches("\\w[\\w.-]*")) {
                throw new IllegalArgumentException("the part name '" + name + "' is not a plain file name");
            }
        }

        public PartKey toKey() {
            return new PartKey(flow, scope, given);
        }
    }

    public PartsManifest withSubmissionKey(String newKey) {
        return new PartsManifest(identity, newKey, targetSource, parts, limits, identityLimits);
    }

    public List<ScopeLimit> listIdentityLimits() {
        return identityLimits == null ? limits : identityLimits;
    }

    /** Returns the manifest of the same campaign with {@code newLimits}. */
    public PartsManifest withLimits(List<ScopeLimit> newLimits) {
        List<ScopeLimit> firstLimits = listIdentityLimits();
        return new PartsManifest(
                identity,
                submissionKey,
                targetSource,
                parts,
                newLimits,
                firstLimits.equals(newLimits) ? null : firstLimits);
    }
}
