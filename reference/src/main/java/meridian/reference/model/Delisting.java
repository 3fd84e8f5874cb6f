package meridian.reference.model;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.Liquidity;

/** The work that ticks do after an instrument is delisted (section 9). */
final class Delisting {
    private static final int STEP = 1_000;

    private final Venue venue;
    private final Matching matching;
    private final TreeMap<Integer, Integer> accountsVisitedByInstrument = new TreeMap<>();

    Delisting(Venue venue, Matching matching) {
        this.venue = venue;
        this.matching = matching;
    }

    void begin(Instrument instrument) {
        accountsVisitedByInstrument.put(instrument.id, 0);
    }

    void onTick() {
        if (accountsVisitedByInstrument.isEmpty()) {
            return;
        }
        Instrument instrument = venue.instrument(accountsVisitedByInstrument.firstKey());
        List<Order> orders = new ArrayList<>();
        instrument.bids.walk(STEP, orders::add);
        instrument.asks.walk(STEP - orders.size(), orders::add);
        if (!orders.isEmpty()) {
            orders.forEach(order -> matching.cancel(order, CancelReason.Delisted, false));
        } else if (!instrument.perpetual || settleNextAccounts(instrument) >= venue.highestAccountId) {
            accountsVisitedByInstrument.remove(instrument.id);
        }
    }

    /** Returns the last account ID visited. */
    private int settleNextAccounts(Instrument instrument) {
        int last = accountsVisitedByInstrument.merge(instrument.id, STEP, Integer::sum);
        for (int accountId = last - STEP + 1; accountId <= last; accountId++) {
            Account account = venue.accounts.get(accountId);
            if (account != null && account.position(instrument).size != 0) {
                Position position = account.position(instrument);
                Order order = new Order(
                        venue.sequence,
                        account,
                        instrument,
                        position.closingSide(),
                        instrument.mark(),
                        Math.abs(position.size));
                venue.lastExecutionId++;
                matching.fill(order, Liquidity.Settlement, order.price, order.open);
            }
        }
        return last;
    }
}
