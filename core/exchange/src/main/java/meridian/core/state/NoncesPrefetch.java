package meridian.core.state;

import meridian.core.store.Numbers;

/** The part of a {@link Prefetch} that fetches what it takes to spend some nonces, and to forget as many. */
final class NoncesPrefetch {
    private final Nonces nonces;
    private final ChainsPrefetch byNonce;
    private final NonceHorizons horizons;
    private final Numbers oldest;
    private int expected;

    NoncesPrefetch(State state, int capacity) {
        nonces = state.nonces;
        byNonce = new ChainsPrefetch(nonces.byNonce, 2 * capacity);
        horizons = state.nonceHorizons;
        oldest = new Numbers(capacity);
    }

    void expect(int session, long nonce) {
        byNonce.expect(Nonces.hash(session, nonce));
        horizons.want(session);
        expected++;
    }

    /** Once all are expected. */
    void findOldest() {
        if (expected > 0) {
            nonces.wantNextToForget(expected, oldest);
        }
    }

    /** Goes on from what has just been fetched. */
    void step() {
        if (expected > 0) {
            byNonce.step();

            for (int index = 0; index < oldest.size; index++) {
                byNonce.expect(nonces.byNonce.peekHash(oldest.values[index]));
                horizons.want(nonces.peekSession(oldest.values[index]));
            }
            oldest.clear();
        }
    }

    void clear() {
        byNonce.clear();

        oldest.clear();
        expected = 0;
    }
}
