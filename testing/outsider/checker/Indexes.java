import java.util.HashMap;
import java.util.Map;

/** The price feed's outcomes, in order, by docs/rules.md, section 7. Exactly the prices that have waited too long are refused for it. */
final class Indexes {
    static final int STALE = 21;
    private static final long TIMEOUT = 5 * Bytes.SECOND, STEP_BPS = 500;

    private static final class Index {
        long price = Market.MID, suspect, observed, suspectObserved;
    }

    private final Checker checker;
    private final Map<Integer, Index> indexes = new HashMap<>();

    Indexes(Checker checker) { this.checker = checker; }

    void onPrice(byte[] request, byte[] outcome) {
        Index index = indexes.computeIfAbsent(Bytes.i16(request, 8), book -> new Index());
        long price = Bytes.i64(request, 10), observed = Bytes.i64(request, 18), now = Bytes.i64(outcome, 8);
        boolean stale = Math.abs(now - observed) > TIMEOUT || observed < index.observed - Bytes.SECOND;
        if (stale != (Bytes.template(outcome) == Bytes.REJECTED && Bytes.u8(outcome, 24) == STALE))
            checker.findings.broken("stale-price", () -> "a price that was " + (now - observed) / Bytes.MS + " ms old had the outcome " + Findings.hex(outcome));
        if (stale) return;
        boolean confirms = index.suspect != 0 && now - index.suspectObserved <= TIMEOUT && price > index.price == index.suspect > index.price;
        if (!follows(price, index.price) && confirms && Math.abs(index.suspect - index.price) < Math.abs(price - index.price)) index.price = index.suspect;
        else if (!follows(price, index.price) && confirms) index.price = price;
        index.suspect = follows(price, index.price) ? 0 : price;
        if (index.suspect == 0) index.price = price;
        else index.suspectObserved = Math.min(observed, now);
        if (index.suspect == 0 || confirms) index.observed = Math.min(observed, now);
    }

    /** Before its first price, a book goes by the time of its listing, which this does not follow. */
    boolean mayBeUntrusted(long now) {
        return indexes.size() < checker.market.perpetualBooks || indexes.values().stream().anyMatch(index -> index.suspect != 0 || now - index.observed > TIMEOUT);
    }

    private static boolean follows(long price, long other) { return Math.abs(price - other) <= Math.max(1, other * STEP_BPS / 10_000); }
}
