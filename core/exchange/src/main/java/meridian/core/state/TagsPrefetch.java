package meridian.core.state;

import meridian.core.store.Numbers;

/** The part of a {@link Prefetch} that goes from a request's tag to where that is looked for, and to the open order that it names. */
final class TagsPrefetch {
    private final State state;
    private final Tags table;
    private final ChainsPrefetch fresh;

    // For each tag.
    private final int[] sessions;
    private final Tag[] tags;
    private int size;

    /** The places of those that should be new. */
    private final Numbers taking;

    // The places of those that name an order. For each, its request's place among the owners, its hash, and its bucket
    // and then its row.
    private final Numbers naming;
    private final int[] requests;
    private final int[] hashes;
    private final int[] found;

    TagsPrefetch(State state, int capacity) {
        this.state = state;
        table = state.tags;
        fresh = new ChainsPrefetch(table.byText, capacity);
        sessions = new int[2 * capacity];
        tags = new Tag[2 * capacity];
        for (int place = 0; place < tags.length; place++) {
            tags[place] = new Tag();
        }
        taking = new Numbers(capacity);
        naming = new Numbers(capacity);
        requests = new int[capacity];
        hashes = new int[capacity];
        found = new int[capacity];
    }

    /** The session's row must be wanted too. */
    void expectNew(int session, byte[] request, int offset) {
        taking.add(add(session, request, offset));
    }

    /** Likewise. */
    void expectName(int session, byte[] request, int offset, int placeAmongOwners) {
        requests[naming.size] = placeAmongOwners;
        naming.add(add(session, request, offset));
    }

    int taken() {
        return taking.size;
    }

    boolean nameOrders() {
        return naming.size > 0;
    }

    void findPlaces() {
        for (int index = 0; index < taking.size; index++) {
            int place = taking.values[index];
            fresh.expect(tags[place].hash(account(place)));
            table.wantCount(account(place));
            state.tagMemory.want(account(place), tags[place]);
        }
        for (int index = 0; index < naming.size; index++) {
            int place = naming.values[index];
            hashes[index] = tags[place].hash(account(place));
            found[index] = table.byText.wantHead(hashes[index]);
        }
    }

    /** Goes on from what has just been fetched. */
    void step() {
        fresh.step();
    }

    void findRows() {
        for (int index = 0; index < naming.size; index++) {
            found[index] = table.byText.peekFirst(found[index]);
            table.wantWhole(found[index]);
        }
    }

    /** Returns whether any has had to go on down its chain. */
    boolean findLaterRows() {
        boolean goesOn = false;
        for (int index = 0; index < naming.size; index++) {
            if (found[index] != Tags.NONE && table.byText.peekHash(found[index]) != hashes[index]) {
                found[index] = table.byText.peekNext(found[index]);
                table.wantWhole(found[index]);
                goesOn = true;
            }
        }
        return goesOn;
    }

    void findOrders(OwnersPrefetch owners) {
        for (int index = 0; index < naming.size; index++) {
            owners.setKey(requests[index], table.peekOrderKey(found[index]));
        }
    }

    void clear() {
        size = 0;
        taking.clear();
        naming.clear();
        fresh.clear();
    }

    private int add(int session, byte[] request, int offset) {
        tags[size].packUnchecked(request, offset);
        sessions[size] = session;
        return size++;
    }

    private int account(int place) {
        return (int) state.sessions.peek(sessions[place], Session.ACCOUNT);
    }
}
