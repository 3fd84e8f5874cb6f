package meridian.simulation;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import meridian.client.connection.ConnectionListener;
import meridian.client.connection.SoupReplicaConnection;
import meridian.core.view.BalanceView;
import meridian.platform.Clock;
import meridian.platform.net.Network;
import meridian.protocol.sbe.AccountQueryEncoder;
import meridian.protocol.sbe.BalanceReportDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.QueryAnsweredDecoder;
import meridian.protocol.sbe.QueryRefusedDecoder;
import meridian.protocol.sbe.RefusalReason;
import org.agrona.DirectBuffer;

/** Keeps asking for one trader's balances, as of the newest record. The library's own client for queries would block. */
final class Enquirer extends SoupReplicaConnection {
    static final int ACCOUNT = Listings.OPERATOR + 1;

    private final Oracle oracle;
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final List<BalanceView> balances = new ArrayList<>();
    private long minSequence;
    private boolean asking;

    Enquirer(
            Oracle oracle,
            Network network,
            Clock clock,
            List<InetSocketAddress> frontEnds,
            ConnectionListener listener) {
        super(network, clock, frontEnds, Listings.OPERATOR, Messages.PASSWORD, listener);
        this.oracle = oracle;
    }

    void poll(long nowNanos) {
        doWork(nowNanos);
        if (!asking && connected() && minSequence < oracle.balancesChangedAt()) {
            asking = true;
            minSequence = oracle.sequence();
            resume();
        }
    }

    Optional<String> whatItAwaits() {
        return Optional.of("a query at " + minSequence + " has no answer")
                .filter(why -> asking || minSequence < oracle.balancesChangedAt());
    }

    @Override
    protected void resume() {
        balances.clear();
        if (asking) {
            send(request(new AccountQueryEncoder())
                    .queryId(minSequence)
                    .minSequence(minSequence)
                    .accountId(ACCOUNT));
        }
    }

    @Override
    protected void onMessage(int templateId, DirectBuffer message, int offset, int length) {
        if (templateId == BalanceReportDecoder.TEMPLATE_ID) {
            BalanceReportDecoder report = new BalanceReportDecoder().wrapAndApplyHeader(message, offset, header);
            balances.add(new BalanceView(report.assetId(), report.balance(), report.holds()));
        } else if (templateId == QueryAnsweredDecoder.TEMPLATE_ID) {
            long sequence = new QueryAnsweredDecoder()
                    .wrapAndApplyHeader(message, offset, header)
                    .sequence();
            oracle.demand(
                    asking && sequence >= minSequence,
                    () -> "a query at " + minSequence + " is answered at " + sequence);
            oracle.checkBalances(sequence, balances);
            asking = false;
        } else if (templateId == QueryRefusedDecoder.TEMPLATE_ID) {
            RefusalReason reason = new QueryRefusedDecoder()
                    .wrapAndApplyHeader(message, offset, header)
                    .reason();
            oracle.demand(reason == RefusalReason.Behind, () -> "a query was refused: " + reason);
            moveOn("it is behind");
        }
    }
}
