package meridian.core;

import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.level;

import java.io.IOException;
import java.util.List;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.MoveFundsEncoder;
import meridian.protocol.sbe.RejectReason;
import org.junit.jupiter.api.Test;

class SubAccountsTest {
    private final Exchange exchange = new Exchange(2);
    private final Sender send = exchange.send;
    private final Trader parent = exchange.trader(PERPETUAL, 1_000);
    private final Trader first = open(101);
    private final Trader second = open(102);

    @Test
    void aParentsBlockCancelsTheirOrdersAndHoldsForLaterOnesToo() throws IOException {
        for (int count = 0; count < 150; count++) {
            first.buys(1).at(99);
            second.buys(1).at(99);
        }

        send.block(parent.account(), Flag.Yes);
        exchange.expectBids(PERPETUAL, level(100, 99));
        exchange.goOnBesideACopy();
        send.tick();

        exchange.expectBids(PERPETUAL);
        for (Trader each : List.of(first, second, open(103))) {
            each.buys(1).at(99);
            each.isRefused(RejectReason.AccountBlocked);
        }
        send.block(first.account(), Flag.No);
        exchange.expectOperator("rejected: AccountBlocked 0");
    }

    @Test
    void liftingItLeavesTheirOwnBlocks() {
        send.block(first.account(), Flag.Yes);
        send.block(parent.account(), Flag.Yes);

        send.block(parent.account(), Flag.No);

        first.buys(1).at(99);
        first.isRefused(RejectReason.AccountBlocked);
        second.buys(1).at(99);
        second.hears("accepted #1: Buy 1 at 99");
    }

    @Test
    void aKeyOfTheParentCannotMoveTheirFunds() {
        Trader key = exchange.session(parent.account(), PERPETUAL, session -> session.keyNonce(7));

        moveToTheParent(key);
        key.isRefused(RejectReason.NotPermitted);
        moveToTheParent(parent);
        parent.has(Exchange.DOLLARS, 1_005, 0);
    }

    @Test
    void aMoveWithAReferenceIsMadeOnceWhicheverSessionRepeatsIt() throws IOException {
        Trader other = exchange.session(parent.account(), PERPETUAL, session -> {});
        moveToTheParent(parent, 5, 77);
        exchange.goOnBesideACopy();

        moveToTheParent(other, 5, 77);
        other.isRefused(RejectReason.DuplicateReference);
        moveToTheParent(other, 6, 77);
        other.isRefused(RejectReason.ReferenceConflict);
        parent.has(Exchange.DOLLARS, 1_005, 0);

        moveToTheParent(other, 5, 78);
        parent.has(Exchange.DOLLARS, 1_010, 0);
    }

    private void moveToTheParent(Trader sender) {
        moveToTheParent(sender, 5, 0);
    }

    private void moveToTheParent(Trader sender, long amount, long reference) {
        send.write(new MoveFundsEncoder()::wrapAndApplyHeader)
                .fromAccountId(first.account())
                .toAccountId(parent.account())
                .assetId((short) Exchange.DOLLARS)
                .amount(amount)
                .reference(reference);
        send.request(sender.session());
    }

    private Trader open(int account) {
        send.openSubAccount(account, parent.account());
        send.deposit(account, Exchange.DOLLARS, 100_000);
        return exchange.session(account, PERPETUAL, session -> {});
    }
}
