package meridian.sequencer.raft.wire;

import meridian.sequencer.raft.engine.Entries;
import org.agrona.DirectBuffer;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/** Where some {@linkplain LogEntry entries} lie in a buffer. They are the only kind of {@link Entries} that a real member has. */
public final class EncodedEntries implements Entries {
    private final LongArrayList terms = new LongArrayList();
    private final IntArrayList offsets = new IntArrayList();
    private final IntArrayList lengths = new IntArrayList();
    private DirectBuffer buffer;
    private int bytes;

    public EncodedEntries noneYetIn(DirectBuffer source) {
        buffer = source;
        terms.clear();
        offsets.clear();
        lengths.clear();
        bytes = 0;
        return this;
    }

    public void add(long term, int offset, int length) {
        terms.addLong(term);
        offsets.addInt(offset);
        lengths.addInt(length);
        bytes += length;
    }

    public DirectBuffer buffer() {
        return buffer;
    }

    public int offset(int entry) {
        return offsets.getInt(entry);
    }

    public int length(int entry) {
        return lengths.getInt(entry);
    }

    @Override
    public int count() {
        return terms.size();
    }

    @Override
    public long term(int entry) {
        return terms.getLong(entry);
    }

    @Override
    public int bytes() {
        return bytes;
    }
}
