package meridian.replica.serve;

import java.util.List;
import java.util.Set;
import meridian.core.Core;
import meridian.core.view.OwnOrderView;
import meridian.core.view.OwnOrders;
import meridian.core.view.SessionView;
import meridian.delivery.topics.WholeQuery;
import meridian.protocol.QueryLimits;
import meridian.protocol.sbe.AccountQueryDecoder;
import meridian.protocol.sbe.ApiKeysQueryDecoder;
import meridian.protocol.sbe.OrderQueryDecoder;
import meridian.protocol.sbe.OrdersQueryDecoder;
import meridian.protocol.sbe.RefusalReason;
import meridian.protocol.sbe.SessionKind;

/** The queries about one account, which are for its own and its parent's sessions, its clearing firm and operators. */
record AccountQueries(Core core, SessionView asker, Reports reports) {
    static final Set<Integer> TEMPLATES = Set.of(
            AccountQueryDecoder.TEMPLATE_ID,
            OrdersQueryDecoder.TEMPLATE_ID,
            OrderQueryDecoder.TEMPLATE_ID,
            ApiKeysQueryDecoder.TEMPLATE_ID);

    /** Returns why not, or null. */
    RefusalReason answer(WholeQuery whole) {
        int named = whole.message().capacity() == 0
                ? (int) whole.query().subjectId()
                : whole.as(new AccountQueryDecoder()).accountId();
        int accountId = named == 0 ? asker.accountId() : named;
        // Permission comes first, or the refusal would tell which accounts exist.
        if (!mayKnow(accountId)) {
            return RefusalReason.NotPermitted;
        }
        if (!core.hasAccount(accountId)) {
            return RefusalReason.UnknownAccount;
        }
        switch (whole.query().templateId()) {
            case AccountQueryDecoder.TEMPLATE_ID -> reports.account(core.account(accountId));
            case ApiKeysQueryDecoder.TEMPLATE_ID -> reports.apiKeys(accountId);
            case OrderQueryDecoder.TEMPLATE_ID -> order(accountId, whole.as(new OrderQueryDecoder()));
            default -> {
                return orders(accountId, whole.as(new OrdersQueryDecoder()));
            }
        }
        return null;
    }

    private boolean mayKnow(int accountId) {
        return asker.kind() == SessionKind.Operator
                || accountId == asker.accountId()
                || (asker.kind() == SessionKind.Trader
                        && asker.keyNonce() == 0
                        && core.parentOf(accountId) == asker.accountId())
                || (asker.kind() == SessionKind.Clearing
                        && core.firmOf(asker.id()).id() == core.clearingFirmOf(accountId));
    }

    private void order(int accountId, OrderQueryDecoder query) {
        byte[] tag = new byte[OrderQueryDecoder.tagLength()];
        query.getTag(tag, 0);
        OwnOrderView order = tag[0] == 0
                ? core.ownOrders().find(accountId, query.sessionId(), query.orderRef())
                : core.ownOrders().tagged(accountId, tag);
        if (order != null) {
            reports.order(order);
        }
    }

    private RefusalReason orders(int accountId, OrdersQueryDecoder query) {
        var after = new OwnOrders.Place(
                query.afterSessionId(), query.afterInstrumentId(), query.afterOrderId(), query.afterOrderRef());
        List<OwnOrderView> page =
                core.ownOrders().list(accountId, query.instrumentId(), after, QueryLimits.ORDERS_PER_ANSWER);
        if (page == null) {
            return RefusalReason.UnknownOrder;
        }
        page.forEach(reports::order);
        return null;
    }
}
