package meridian.core.theft;

import meridian.protocol.sbe.Side;

/**
 * A rough description of an account on the first book, as a small number. The archive keeps the best plan for each, so a
 * step that gains nothing is still kept if it leaves the account in another state, from which the next step may gain.
 */
final class Shape {
    static final int COUNT = 1 << 8;
    /** For measures of the whole venue. */
    static final int NONE = 0;

    private Shape() {}

    static int of(Account account) {
        Book book = account.positions.get(0).book;
        long size = account.size(book);
        Side adding = size < 0 ? Side.Sell : Side.Buy;
        int orders = 0;
        for (OpenOrder order : account.orders) {
            if (order.book == book) {
                orders |= order.reduceOnly ? 1 : order.side == adding ? 2 : 4;
                orders |= order.unreservedLoss() > 0 ? 8 : 0;
            }
        }
        int longerSide = Long.compare(account.exposure(book, adding), account.exposure(book, Step.opposite(adding)));
        return orders << 4 | (Long.signum(size) + 1) << 2 | longerSide + 2;
    }
}
