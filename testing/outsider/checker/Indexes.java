import java.util.HashMap;
import java.util.Map;

/** A single price feed's outcomes, in order, by docs/rules.md, section 7. Exactly the prices that have waited too long are refused for it. */
final class Indexes implements Prices {
    private static final class Index {
        long price = Market.MID, suspect, observed, suspectObserved;
    }

    private final Checker checker;
    private final Margins margins;
    private final Map<Integer, Index> indexes = new HashMap<>();

    Indexes(Checker checker, Margins margins) {
        this.checker = checker;
        this.margins = margins;
    }

    @Override
    public void onPrice(int session, byte[] request, byte[] outcome) {
        Index index = indexes.computeIfAbsent(Bytes.i16(request, 8), book -> new Index());
        long price = Bytes.i64(request, 10), observed = Bytes.i64(request, 18), now = Bytes.i64(outcome, 8);
        boolean stale = Math.abs(now - observed) > TIMEOUT || observed < index.observed - Bytes.SECOND;
        if (stale != (Bytes.template(outcome) == Bytes.REJECTED && Bytes.u8(outcome, 24) == STALE))
            checker.findings.broken("stale-price", () -> "a price that was " + (now - observed) / Bytes.MS + " ms old had the outcome " + Findings.hex(outcome));
        if (stale) return;
        boolean confirms = index.suspect != 0 && now - index.suspectObserved <= TIMEOUT && price > index.price == index.suspect > index.price;
        if (!Prices.follows(price, index.price) && confirms && Math.abs(index.suspect - index.price) < Math.abs(price - index.price)) index.price = index.suspect;
        else if (!Prices.follows(price, index.price) && confirms) index.price = price;
        index.suspect = Prices.follows(price, index.price) ? 0 : price;
        if (index.suspect == 0) index.price = price;
        else index.suspectObserved = Math.min(observed, now);
        if (index.suspect == 0 || confirms) index.observed = Math.min(observed, now);
        long mark = margins.mark(Bytes.i16(request, 8));
        if (mark != index.price) checker.findings.broken("wrong-mark", "the mark was " + mark + ", not " + index.price + ", after " + Findings.hex(outcome));
    }

    @Override
    public void onTimeline() { indexes.values().forEach(index -> index.observed = index.suspectObserved = 0); }

    /** Before its first price, a book goes by the time of its listing, which this does not follow. */
    @Override
    public boolean mayBeUntrusted(long now) {
        return indexes.size() < checker.market.perpetualBooks || indexes.values().stream().anyMatch(index -> index.suspect != 0 || now - index.observed > TIMEOUT);
    }
}
