package org.ldfi.campaign.scheduler;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/** Tells which experiments of one campaign take much longer than most others of their round, so that the round need not wait for them. */
public final class RoundDurations {
    /** In a smaller round, repeating the witnesses of a late experiment costs more than waiting saves. */
    private static final int MIN_EXPERIMENT_COUNT = 50;

    private static final double USUAL_SHARE = 0.9;

    /** An experiment is late once it exceeds the usual time by this part of it: about 3 s of 36 s. */
    private static final int MARGIN_DIVISOR = 12;

    private static final class Round {
        int openedCount;
        int closedCount;
        /** The longest time among the first {@link #USUAL_SHARE} of the experiments to end. */
        long usualUs;

        boolean hasUsualTime() {
            return closedCount >= USUAL_SHARE * openedCount;
        }
    }

    private final Int2ObjectMap<Round> roundsByNumber = new Int2ObjectOpenHashMap<>();

    public void recordOpening(int roundNumber) {
        roundsByNumber.computeIfAbsent(roundNumber, absent -> new Round()).openedCount++;
    }

    /** {@code elapsedUs} is negative if the experiment has closed without a result. */
    public void recordClosing(int roundNumber, long elapsedUs) {
        Round round = roundsByNumber.get(roundNumber);
        if (!round.hasUsualTime()) {
            round.usualUs = Math.max(round.usualUs, elapsedUs);
        }
        round.closedCount++;
        if (round.closedCount == round.openedCount) {
            roundsByNumber.remove(roundNumber);
        }
    }

    /** Requires an open experiment in the round, which has run for {@code elapsedUs}. */
    public boolean isLate(int roundNumber, long elapsedUs) {
        Round round = roundsByNumber.get(roundNumber);
        return round.openedCount >= MIN_EXPERIMENT_COUNT
                && round.hasUsualTime()
                && elapsedUs > round.usualUs + round.usualUs / MARGIN_DIVISOR;
    }
}
