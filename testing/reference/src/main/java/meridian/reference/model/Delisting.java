package meridian.reference.model;

import java.util.List;
import java.util.TreeMap;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.Liquidity;

/** The work that ticks do after an instrument is delisted (section 9). */
final class Delisting {
    private static final int STEP = 1_000;

    private final Venue venue;
    private final Cancelling cancelling;
    private final Settlement settlement;
    private final Liquidation liquidation;
    private final TreeMap<Integer, Integer> accountsVisitedByInstrument = new TreeMap<>();

    Delisting(Venue venue, Cancelling cancelling, Settlement settlement, Liquidation liquidation) {
        this.liquidation = liquidation;
        this.venue = venue;
        this.cancelling = cancelling;
        this.settlement = settlement;
    }

    void begin(Instrument instrument) {
        accountsVisitedByInstrument.put(instrument.id, 0);
    }

    void onTick() {
        if (accountsVisitedByInstrument.isEmpty()) {
            return;
        }
        Instrument instrument = venue.instrument(accountsVisitedByInstrument.firstKey());
        List<Order> orders = instrument.bids.first(STEP);
        orders.addAll(instrument.asks.first(STEP - orders.size()));
        if (!orders.isEmpty()) {
            cancelling.cancelEach(orders, CancelReason.Delisted);
        } else if (!instrument.perpetual
                || (clear(instrument) && settleNextAccounts(instrument) >= venue.highestAccountId)) {
            accountsVisitedByInstrument.remove(instrument.id);
            instrument.finished = true;
        }
    }

    /** Returns whether step 3 may go on. */
    private boolean clear(Instrument instrument) {
        return venue.version < 7 || accountsVisitedByInstrument.get(instrument.id) > 0 || liquidation.clear(instrument);
    }

    /** Returns the last account ID visited. */
    private int settleNextAccounts(Instrument instrument) {
        int last = accountsVisitedByInstrument.merge(instrument.id, STEP, Integer::sum);
        for (int accountId = last - STEP + 1; accountId <= last; accountId++) {
            Account account = venue.accounts.get(accountId);
            if (account != null && account.position(instrument).size != 0) {
                close(account, instrument);
            }
        }
        return last;
    }

    private void close(Account account, Instrument instrument) {
        long mark = instrument.mark();
        long quantity = Math.abs(account.position(instrument).size);
        Order order = Order.closing(venue.imposedOrderId(false), account, instrument, mark, quantity);
        long notional = order.buys() ? instrument.up(mark, quantity) : instrument.down(mark, quantity);
        venue.delistedNotional += order.buys() ? notional : -notional;
        settlement.fillWhole(order, Liquidity.Settlement, settlement.execution(mark, quantity, notional));
    }
}
