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

    /** In any round, an experiment is late at this multiple of the time of those that have ended, and of the campaign's first. */
    private static final int SLOW_FACTOR = 3;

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

    /** The time of the first experiment to end. A round's own first results may be quick failures. */
    private long firstUs;

    public void recordOpening(int roundNumber) {
        roundsByNumber.computeIfAbsent(roundNumber, absent -> new Round()).openedCount++;
    }

    /** {@code elapsedUs} is negative if the experiment has closed without a result. */
    public void recordClosing(int roundNumber, long elapsedUs) {
        Round round = roundsByNumber.get(roundNumber);
        if (!round.hasUsualTime()) {
            round.usualUs = Math.max(round.usualUs, elapsedUs);
        }
        if (firstUs <= 0) {
            firstUs = elapsedUs;
        }
        round.closedCount++;
        if (round.closedCount == round.openedCount) {
            roundsByNumber.remove(roundNumber);
        }
    }

    /** Requires an open experiment in the round, which has run for {@code elapsedUs}. */
    public boolean isLate(int roundNumber, long elapsedUs) {
        Round round = roundsByNumber.get(roundNumber);
        if (round.openedCount >= MIN_EXPERIMENT_COUNT && round.hasUsualTime()) {
            return elapsedUs > round.usualUs + round.usualUs / MARGIN_DIVISOR;
        }
        return firstUs > 0 && elapsedUs > SLOW_FACTOR * Math.max(firstUs, round.usualUs);
    }
}
