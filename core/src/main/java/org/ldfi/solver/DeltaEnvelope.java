package org.ldfi.solver;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;

/** The first byte of a lineage delta, which separates a strategy's deltas from a switch to another strategy. */
public final class DeltaEnvelope {
    /** The delta that switches to a mode is one byte: 1 plus its index here. */
    private static final List<SearchOptions.Mode> SWITCH_MODES =
            List.of(SearchOptions.Mode.WHOLE_RUN, SearchOptions.Mode.INFERRED, SearchOptions.Mode.GUARDED);

    /** Stands for a script that the worker does not need, so that all workers count versions alike. */
    static final ByteString OMITTED = ByteString.EMPTY;

    private static final ByteString STRATEGY_TAG = ByteString.copyFrom(new byte[] {0});

    private DeltaEnvelope() {}

    static ByteString wrapDelta(ByteString strategyDelta) {
        return STRATEGY_TAG.concat(strategyDelta);
    }

    static ByteString unwrapDelta(ByteString delta) {
        return delta.substring(STRATEGY_TAG.size());
    }

    public static ByteString encodeSwitch(SearchOptions.Mode mode) {
        return ByteString.copyFrom(new byte[] {(byte) (1 + SWITCH_MODES.indexOf(mode))});
    }

    /** Returns the mode that {@code delta} switches to, or nothing if it is a strategy's. */
    static Optional<SearchOptions.Mode> decodeSwitch(ByteString delta) {
        return delta.startsWith(STRATEGY_TAG) ? Optional.empty() : Optional.of(SWITCH_MODES.get(delta.byteAt(0) - 1));
    }
}
