package meridian.replica.archive;

import org.agrona.collections.Long2LongHashMap;

/**
 * For each stream, a run of numbers that its owner has said that it has. It is only in memory: what is not known counts as
 * undelivered, and front ends repeat themselves. Any thread may call.
 */
final class Deliveries {
    private static final int MOST_STREAMS = 1 << 20;

    private final Long2LongHashMap froms = new Long2LongHashMap(0);
    private final Long2LongHashMap throughs = new Long2LongHashMap(0);
    private final Engines engines;

    Deliveries(Engines engines) {
        this.engines = engines;
    }

    /** The newest word on where the run ends stands, so that a wrong one does not last. */
    synchronized void note(long stream, int engine, long from, long through) {
        if (StreamId.isOfClearingFirm(stream)) {
            engines.note(stream, engine, from, through);
            return;
        }
        if (from < 1 || through < from || (froms.size() == MOST_STREAMS && !froms.containsKey(stream))) {
            return;
        }
        boolean joinsUp = froms.containsKey(stream) && from - 1 <= throughs.get(stream);
        froms.put(stream, joinsUp ? Math.min(from, froms.get(stream)) : from);
        throughs.put(stream, through);
    }

    synchronized boolean isOwed(long stream, long number) {
        if (StreamId.isOfClearingFirm(stream)) {
            return !engines.allHave(stream, number);
        }
        return StreamId.hasAnOwner(stream) && (number > throughs.get(stream) || number < froms.get(stream));
    }
}
