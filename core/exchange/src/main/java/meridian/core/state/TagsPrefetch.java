package meridian.core.state;

import org.agrona.DirectBuffer;

/** The part of a {@link Prefetch} that goes from a new order's session and tag to where that is looked for, and where it will be written. */
final class TagsPrefetch {
    private final State state;
    private final int[] sessions;
    private final Tag[] tags;
    private int size;

    TagsPrefetch(State state, int capacity) {
        this.state = state;
        sessions = new int[capacity];
        tags = new Tag[capacity];
        for (int place = 0; place < capacity; place++) {
            tags[place] = new Tag();
        }
    }

    /** The session's row must have been wanted. */
    void expect(int session, DirectBuffer request, int offset) {
        request.getBytes(offset, tags[size].bytes);
        tags[size].pack();
        state.tagMemory.pages.wantSeries(session);
        sessions[size++] = session;
    }

    void findPlaces() {
        for (int place = 0; place < size; place++) {
            int account = (int) state.sessions.peek(sessions[place], Session.ACCOUNT);
            state.tags.want(account, tags[place]);
            state.tagMemory.want(account, tags[place]);
            state.tagMemory.pages.wantOpenPage(sessions[place]);
        }
        size = 0;
    }
}
