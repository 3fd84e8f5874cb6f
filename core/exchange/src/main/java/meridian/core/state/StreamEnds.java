package meridian.core.state;

import static meridian.protocol.StreamHistory.MOST_ENDS;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;
import meridian.protocol.StreamHistory.End;
import meridian.protocol.TimelineName;

/** For each session or each instrument: the last number of its stream at the end of a few timelines, newest first. */
public final class StreamEnds extends DenseTable {
    /** One more than the timeline's number, so that 0 is an empty place. */
    private final Column[] successors;

    private final Column[] lastNumbers;
    private final Timelines timelines;

    private StreamEnds(Store store, Layout layout, Column[] successors, Column[] lastNumbers, Timelines timelines) {
        super(store, layout);
        this.successors = successors;
        this.lastNumbers = lastNumbers;
        this.timelines = timelines;
    }

    static StreamEnds named(String name, Store store, Timelines timelines) {
        Layout layout = new Layout(name, 8);
        Column[] successors = IntStream.range(0, MOST_ENDS)
                .mapToObj(place -> layout.unsigned("beforeTimeline" + place, Integer.SIZE))
                .toArray(Column[]::new);
        return new StreamEnds(store, layout, successors, layout.numbers("lastNumber", MOST_ENDS), timelines);
    }

    /** For the timeline that has just ended. The oldest end is forgotten. */
    public void record(int key, long lastNumber) {
        put(insert(key), MOST_ENDS - 1, lastNumber);
    }

    /** For one in which nothing may have been sent. It replaces another such end, so that these do not push out a dormant client's. */
    public void recordInCase(int key, long lastNumber) {
        int row = insert(key);
        put(row, get(row, lastNumbers[0]) == get(row, lastNumbers[1]) ? 0 : MOST_ENDS - 1, lastNumber);
    }

    private void put(int row, int forgottenPlace, long lastNumber) {
        for (int place = forgottenPlace; place > 0; place--) {
            set(row, successors[place], get(row, successors[place - 1]));
            set(row, lastNumbers[place], get(row, lastNumbers[place - 1]));
        }
        set(row, successors[0], timelines.current());
        set(row, lastNumbers[0], lastNumber);
    }

    /** The last number when that timeline began, or 0 if it is not remembered. */
    public long before(int timeline, int key) {
        for (int place = 0; place < MOST_ENDS && exists(key); place++) {
            if (getInt(key, successors[place]) == timeline) {
                return get(key, lastNumbers[place]);
            }
        }
        return 0;
    }

    public List<End> of(int key) {
        List<End> ends = new ArrayList<>();
        for (int place = 0; place < MOST_ENDS && exists(key) && is(key, successors[place]); place++) {
            long timelineId = timelines.id(getInt(key, successors[place]) - 1);
            ends.add(new End(TimelineName.of(timelineId), get(key, lastNumbers[place])));
        }
        return ends;
    }
}
