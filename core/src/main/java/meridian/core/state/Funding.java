package meridian.core.state;

import static meridian.core.state.Instruments.*;

import meridian.core.store.Column;
import meridian.protocol.sbe.Side;

/** A perpetual's premium over its index, and the funding that follows from it. */
public final class Funding {
    private static final long MILLION = 1_000_000;
    private static final long MAX_PREMIUM_BPS = 50;
    private static final long SMOOTHING = 4;
    private static final long INTEREST_PPM = 100;
    private static final long MAX_RATE_PPM = 5_000;

    private final Instruments table;
    private final int id;

    Funding(Instruments table, int id) {
        this.table = table;
        this.id = id;
    }

    /** Moves the mark after a new index price, and the funding index if that is due. */
    public void onIndexPrice(Instrument perpetual, long nowNanos) {
        long index = perpetual.indexPrice();
        long mark = perpetual.clampPrice(index + smoothPremium(perpetual, index));
        perpetual.setReferencePrice(mark);
        table.add(id, SAMPLE_SUM, (mark - index) * MILLION / index);
        table.add(id, SAMPLE_COUNT, 1);
        if (nowNanos < get(NEXT_FUNDING)) {
            return;
        }
        long ratePpm = clamp(get(SAMPLE_SUM) / get(SAMPLE_COUNT) + INTEREST_PPM, MAX_RATE_PPM);
        table.add(id, FUNDING_INDEX, perpetual.notional(mark, 1) * ratePpm / MILLION);
        startInterval(nowNanos);
    }

    void startInterval(long nowNanos) {
        long intervalNanos = get(FUNDING_INTERVAL) * 1_000_000_000L;
        table.set(id, NEXT_FUNDING, (nowNanos / intervalNanos + 1) * intervalNanos);
        table.set(id, SAMPLE_SUM, 0);
        table.set(id, SAMPLE_COUNT, 0);
    }

    private long smoothPremium(Instrument perpetual, long index) {
        long limit = index * MAX_PREMIUM_BPS / Instrument.BPS;
        long bid = perpetual.bestPrice(Side.Buy);
        long ask = perpetual.bestPrice(Side.Sell);
        long sample = bid == 0 || ask == 0 ? 0 : clamp((bid + ask) / 2 - index, limit);
        long premium = clamp(get(PREMIUM) + (sample - get(PREMIUM)) / SMOOTHING, limit);
        table.set(id, PREMIUM, premium);
        return premium;
    }

    private static long clamp(long value, long limit) {
        return Math.max(-limit, Math.min(limit, value));
    }

    private long get(Column column) {
        return table.get(id, column);
    }
}
