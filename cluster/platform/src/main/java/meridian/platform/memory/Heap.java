package meridian.platform.memory;

/** A process's heap, as far as a {@link HeapKeeper} has to look after it. */
public interface Heap {
    /** One whose collector needs no help, or that is shared with other nodes. */
    Heap LEFT_ALONE = new Heap() {
        @Override
        public long usedBytes() {
            return 0;
        }

        @Override
        public void collect() {}

        @Override
        public void collectAndShrink() {}
    };

    /** Garbage included. */
    long usedBytes();

    /** Stops every thread, and makes the garbage's room free for reuse. */
    void collect();

    /** Stops them for longer, and gives that room back to the operating system. */
    void collectAndShrink();
}
