package meridian.core.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Each row as it was when a table was frozen, for the rows that the core has used since. It ends once the table has been copied. */
final class UndoLog {
    /** Of a copy that was frozen before this one. For the core's thread. */
    private UndoLog earlier;

    private final Store store;
    private final CopyMemory memory;
    private final int width;
    private final int highestRow;
    private final BitSet logged = new BitSet();
    private final List<ByteBuffer> chunks = new ArrayList<>();
    private volatile boolean ended;

    @FunctionalInterface
    interface Undo {
        void setWord(int index, long value);
    }

    UndoLog(int width, int highestRow, UndoLog earlier, Store store, CopyMemory memory) {
        this.memory = memory;
        this.store = store;
        store.countCopies(1);
        this.width = width;
        this.highestRow = highestRow;
        this.earlier = earlier;
    }

    /** For the core's thread, before it changes the row. Returns the newest log that has not ended, or null. */
    UndoLog keep(long[] slab, long start, int row) {
        if (earlier != null) {
            earlier = earlier.keep(slab, start, row);
        }
        if (row <= highestRow && !logged.get(row)) {
            logged.set(row);
            append(slab, start, row);
        }
        return ended ? earlier : this;
    }

    private synchronized void append(long[] slab, long start, int row) {
        if (ended) {
            return;
        }
        if (chunks.isEmpty() || chunks.get(chunks.size() - 1).remaining() < Integer.BYTES + width * Long.BYTES) {
            try {
                chunks.add(memory.take(CopyMemory.SLAB_BYTES));
            } catch (OutOfMemoryError e) {
                end(); // That costs the snapshot, and not the core.
                return;
            }
        }
        ByteBuffer chunk = chunks.get(chunks.size() - 1).putInt(row);
        for (int word = 0; word < width; word++) {
            chunk.putLong(Words.load(slab, start, word));
        }
    }

    /** For the thread that has just copied the table. The lock sees to it that any change which it saw is in the log. */
    void undoAll(Undo copy) {
        if (!end()) {
            throw new OutOfMemoryError("there was no room to keep the rows that changed during the copy");
        }
        for (ByteBuffer chunk : chunks) {
            for (chunk.flip(); chunk.hasRemaining(); ) {
                int row = chunk.getInt();
                for (int word = 0; word < width; word++) {
                    copy.setWord(row * width + word, chunk.getLong());
                }
            }
        }
        close();
    }

    void close() {
        end();
        chunks.forEach(memory::giveBack);
        chunks.clear();
    }

    /** Returns whether it was still going on. */
    private synchronized boolean end() {
        boolean wasGoingOn = !ended;
        ended = true;
        store.countCopies(wasGoingOn ? -1 : 0);
        return wasGoingOn;
    }
}
