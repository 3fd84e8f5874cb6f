package meridian.core.view;

import meridian.protocol.sbe.TimelineCause;

/** @param number its place in this history, from 1 */
public record TimelineView(int number, long id, TimelineCause cause, long firstSequence, long startedNanos) {}
