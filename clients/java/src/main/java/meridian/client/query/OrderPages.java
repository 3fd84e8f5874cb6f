package meridian.client.query;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import meridian.protocol.QueryLimits;
import meridian.protocol.sbe.RefusalReason;

/** {@link AccountQueries#openOrders} one answer at a time, for a caller that has other work between them. For one thread at a time. */
public final class OrderPages {
    private final int accountId;
    private final int instrumentId;
    private final List<OwnOrder> orders = new ArrayList<>();
    private boolean isWhole;

    /**
     * @param accountId 0 for the session's own
     * @param instrumentId 0 for all
     */
    public OrderPages(int accountId, int instrumentId) {
        this.accountId = accountId;
        this.instrumentId = instrumentId;
    }

    /** If the last order so far has ended, this may have to go back, and so give some orders again. */
    public List<OwnOrder> next(AccountQueries venue) {
        for (int stepBack = 1; ; stepBack *= 2) {
            try {
                List<OwnOrder> page = venue.openOrdersAfter(
                        accountId, instrumentId, orders.isEmpty() ? null : orders.get(orders.size() - 1));
                orders.addAll(page);
                isWhole = page.size() < QueryLimits.ORDERS_PER_ANSWER;
                return page;
            } catch (QueryException e) {
                if (!e.refusal().equals(Optional.of(RefusalReason.UnknownOrder))) {
                    throw e;
                }
                orders.subList(Math.max(0, orders.size() - stepBack), orders.size())
                        .clear();
            }
        }
    }

    public boolean isWhole() {
        return isWhole;
    }

    /** All pages so far, with no order twice. */
    public List<OwnOrder> orders() {
        return Collections.unmodifiableList(orders);
    }
}
