package org.ldfi.campaign;

import org.ldfi.campaign.proto.GapMessage;
import org.ldfi.campaign.proto.ScopeLimitMessage;
import org.ldfi.model.CoverageGap;
import org.ldfi.model.ScopeLimit;

/** Converts coverage gaps and scope limits to and from their messages. */
public final class CoverageCodec {
    private CoverageCodec() {}

    /** Returns the message of an open gap. */
    public static GapMessage.Builder encodeGap(CoverageGap gap) {
        return GapMessage.newBuilder()
                .setKind(gap.kind())
                .setSubject(gap.subject())
                .setMessage(gap.message())
                .setRemedy(gap.remedy());
    }

    public static CoverageGap decodeGap(GapMessage gap) {
        return new CoverageGap(gap.getKind(), gap.getSubject(), gap.getMessage(), gap.getRemedy());
    }

    public static ScopeLimitMessage encodeLimit(ScopeLimit limit) {
        return ScopeLimitMessage.newBuilder()
                .setKind(limit.kind())
                .setSubject(limit.subject())
                .setMessage(limit.message())
                .build();
    }

    public static ScopeLimit decodeLimit(ScopeLimitMessage limit) {
        return new ScopeLimit(limit.getKind(), limit.getSubject(), limit.getMessage());
    }
}
