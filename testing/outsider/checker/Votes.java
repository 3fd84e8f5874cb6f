import java.util.HashMap;
import java.util.Map;

/**
 * Three price feeds, of which the first two are sound. This holds the index to what docs/solvency.md says that three feeds guarantee, and does not
 * repeat the rules of the vote: the index goes no further than a sound feed has gone, and the third cannot keep it from lying between them
 * or have a price refused on which they agree.
 */
final class Votes implements Prices {
    private static final long PERIOD = 3 * Bytes.SECOND, WAIT = 6 * Bytes.SECOND;

    private record Word(long price, long observed, long arrived) { }

    private static final class Index {
        /** The last words of the sound feeds. */
        Word earlier, later;
        int laterSession;
        long price = Market.MID, newest;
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
        long price = Bytes.i64(request, 10), observed = Bytes.i64(request, 18), now = Bytes.i64(outcome, 8), mark = margins.mark(book), before = index.price;
        boolean refused = Bytes.template(outcome) == Bytes.REJECTED, stale = refused && Bytes.u8(outcome, 24) == STALE;
        boolean tooOld = Math.abs(now - observed) > TIMEOUT, sound = session != Market.THIRD_FEED;
        if (tooOld ? !stale : stale && observed >= index.newest - Bytes.SECOND) report("stale-price", request, outcome, mark);
        if (!sound && refused) checker.findings.count("prices of the third feed refused", 1);
        if (!tooOld) hear(index, session, new Word(price, Math.min(observed, now), now));
        index.price = mark;
        if (index.earlier == null) return;
        long low = Math.min(index.earlier.price, index.later.price), high = Math.max(index.earlier.price, index.later.price);
        if (mark > Math.max(before, high) || mark < Math.min(before, low)) report("wrong-mark", request, outcome, mark);
        boolean mustBeTaken = sound && !tooOld && Prices.follows(high, low);
        if (index.later.arrived - index.earlier.arrived <= WAIT && (mark < low || mark > high || mustBeTaken && refused)) report("index-held", request, outcome, mark);
    }

    @Override
    public void onTimeline() { indexes.values().forEach(index -> index.earlier = index.later = null); }

    private static void hear(Index index, int session, Word word) {
        index.newest = Math.max(index.newest, word.observed);
        if (session == Market.THIRD_FEED) return;
        if (session != index.laterSession) index.earlier = index.later;
        index.later = word;
        index.laterSession = session;
    }

    private void report(String check, byte[] request, byte[] outcome, long mark) {
        checker.findings.broken(check, () -> "the mark was " + mark + " after a price of " + Bytes.i64(request, 10) + ", " + (Bytes.i64(outcome, 8) - Bytes.i64(request, 18)) / Bytes.MS
                + " ms old, " + checker.timing.where(Bytes.i64(outcome, 8)) + ": " + Findings.hex(outcome));
    }

    @Override
    public boolean mayBeUntrusted(long now) { return indexes.size() < checker.market.perpetualBooks || !indexes.values().stream().allMatch(index -> isTrusted(index, now)); }

    private static boolean isTrusted(Index index, long now) {
        Word earlier = index.earlier, later = index.later;
        return earlier != null && now - later.arrived <= PERIOD && now - Math.min(earlier.observed, later.observed) <= TIMEOUT
                && Prices.follows(earlier.price, later.price) && Prices.follows(later.price, earlier.price);
    }
}
