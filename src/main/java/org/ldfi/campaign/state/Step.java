package org.ldfi.campaign.state;

/** The log index and the cluster time of the entry that is being applied. */
record Step(long index, long timeMs) {}
