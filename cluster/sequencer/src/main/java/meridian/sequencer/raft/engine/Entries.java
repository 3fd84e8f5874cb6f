package meridian.sequencer.raft.engine;

/** A view of consecutive entries, in a store or in a message. The engine never looks at what they hold. */
public interface Entries {
    Entries NONE = new Entries() {
        @Override
        public int count() {
            return 0;
        }

        @Override
        public long term(int offset) {
            throw new IndexOutOfBoundsException(offset);
        }

        @Override
        public int bytes() {
            return 0;
        }
    };

    int count();

    long term(int offset);

    /** Their size in a message. */
    int bytes();
}
