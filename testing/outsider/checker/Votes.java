import java.util.HashMap;
import java.util.Map;

/**
 * Three price feeds, of which the first two are sound. This holds the index to what docs/solvency.md promises of them, and does not repeat the
 * rules of the vote: the third cannot take the index more than a step from both others, nor keep them from moving it.
 */
final class Votes implements Prices {
    private static final long OPINION = 3 * Bytes.SECOND, WAIT_FOR_OTHERS = 6 * Bytes.SECOND;

    private record Word(long price, long observed) { }

    private static final class Index {
        /** The last words of the sound feeds. */
        final Map<Integer, Word> words = new HashMap<>();
        long price = Market.MID, observed, newest, lastWord, alone;
        boolean agreed;
    }

    private final Checker checker;
    private final Margins margins;
    private final Map<Integer, Index> indexes = new HashMap<>();

    Votes(Checker checker, Margins margins) {
        this.checker = checker;
        this.margins = margins;
    }

    @Override
    public void onPrice(int session, byte[] request, byte[] outcome) {
        int book = Bytes.i16(request, 8);
        Index index = indexes.computeIfAbsent(book, key -> new Index());
        long price = Bytes.i64(request, 10), observed = Bytes.i64(request, 18), now = Bytes.i64(outcome, 8), mark = margins.mark(book);
        int reason = Bytes.template(outcome) == Bytes.REJECTED ? Bytes.u8(outcome, 24) : 0;
        boolean tooOld = Math.abs(now - observed) > TIMEOUT, sound = session != Market.THIRD_FEED;
        if (tooOld ? reason != STALE : reason == STALE && observed >= index.newest - Bytes.SECOND) report("stale-price", request, outcome, mark);
        boolean seconded = index.words.entrySet().stream()
                .anyMatch(other -> other.getKey() != session && now - other.getValue().observed <= OPINION && Prices.follows(price, other.getValue().price));
        if (observed - now > TIMEOUT) {
            index.words.computeIfPresent(session, (key, word) -> new Word(word.price, 0));
            index.agreed &= seconded;
        } else if (!tooOld) {
            if (sound) index.words.put(session, new Word(price, Math.min(observed, now)));
            index.alone = sound ? 0 : index.alone + Math.min(Bytes.SECOND, now - index.lastWord);
            index.lastWord = now;
            index.newest = Math.max(index.newest, Math.min(observed, now));
            if (reason != STALE) index.agreed = seconded;
        }
        if (sound && seconded && reason != STALE && (reason != 0 || mark != price)) report("index-held", request, outcome, mark);
        boolean supported = mark == index.price || index.words.size() < 2 || index.alone > WAIT_FOR_OTHERS
                || index.words.values().stream().anyMatch(word -> Prices.follows(mark, word.price) || mark > index.price == word.price > mark);
        if (!supported) report("wrong-mark", request, outcome, mark);
        if (!sound && reason != 0) checker.findings.count("prices of the third feed refused", 1);
        if (reason == 0) index.observed = Math.min(observed, now);
        index.price = mark;
    }

    private void report(String check, byte[] request, byte[] outcome, long mark) {
        checker.findings.broken(check, () -> "the mark was " + mark + " after a price of " + Bytes.i64(request, 10) + ", " + (Bytes.i64(outcome, 8) - Bytes.i64(request, 18)) / Bytes.MS
                + " ms old, " + checker.timing.where(Bytes.i64(outcome, 8)) + ": " + Findings.hex(outcome));
    }

    @Override
    public boolean mayBeUntrusted(long now) {
        return indexes.size() < checker.market.perpetualBooks || indexes.values().stream().anyMatch(index -> !index.agreed || now - index.observed > TIMEOUT);
    }
}
