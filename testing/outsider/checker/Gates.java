import java.util.HashMap;
import java.util.Map;

/** A perpetual takes only closing orders without a quorum of feeds or a current risk replica, and refuses no other order for that (docs/rules.md, sections 7 and 8). */
final class Gates {
    static final int NO_PRICE_QUORUM = 51, NO_RISK_REPLICA = 52;
    private static final int SUSPECT = 34;
    private static final long FRESH = 6 * Bytes.SECOND;

    private final Checker checker;
    /** By book and feed: the outcome of its last price. */
    private final Map<Integer, Map<Integer, byte[]>> lastPrices = new HashMap<>();

    Gates(Checker checker) { this.checker = checker; }

    void onPrice(int feed, int book, byte[] outcome) {
        if (Bytes.template(outcome) == Bytes.DONE || Bytes.u8(outcome, 24) == SUSPECT) lastPrices.computeIfAbsent(book, key -> new HashMap<>()).put(feed, outcome);
    }

    /** The outcome is an acceptance, or one of the two rejections. */
    void judge(int book, boolean closing, byte[] outcome) {
        long now = Bytes.i64(outcome, 8);
        boolean accepted = Bytes.template(outcome) == Bytes.ACCEPTED, right;
        if (accepted) right = closing || hasQuorum(book, outcome, false) && !checker.timing.touches("riskless", now, now);
        else right = !closing && !(Bytes.u8(outcome, 24) == NO_PRICE_QUORUM ? hasQuorum(book, outcome, true) : checker.timing.touches("calm", now, now));
        if (!accepted) checker.timing.note(now, Bytes.u8(outcome, 24) == NO_PRICE_QUORUM ? "NoPriceQuorum" : "NoRiskReplica", 1, false);
        if (!right) checker.findings.broken("wrong-gate", () -> (closing ? "a closing" : "an opening") + " order, " + checker.timing.where(now) + ", had " + Findings.hex(outcome));
    }

    /** A new timeline forgets every price. */
    private boolean hasQuorum(int book, byte[] outcome, boolean surely) {
        long sequence = Bytes.i64(outcome, 0), now = Bytes.i64(outcome, 8);
        return lastPrices.getOrDefault(book, Map.of()).values().stream().filter(price -> now - Bytes.i64(price, 8) <= FRESH).mapToLong(price -> Bytes.i64(price, 0))
                .filter(heard -> !(surely ? checker.timelines.mayBeginBetween(heard, sequence) : checker.timelines.beginsBetween(heard, sequence)))
                .count() >= (checker.market.threeFeeds ? 2 : 1);
    }
}
