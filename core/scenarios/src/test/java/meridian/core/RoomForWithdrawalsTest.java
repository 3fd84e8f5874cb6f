package meridian.core;

import static meridian.core.fixture.Exchange.COINS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import meridian.core.fixture.Crowd;
import meridian.core.fixture.Sender;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.MoveFundsEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import org.junit.jupiter.api.Test;

/** However traders come by new balances, those stop short of the room that is left for transfers (CO3, CO4). */
class RoomForWithdrawalsTest {
    private static final int BOOK = 1;
    private static final int SELLER = 1;

    private final Crowd venue = new Crowd(0);
    private final Sender send = venue.send;
    private final int seller = venue.open(SELLER, 1_000_000);

    RoomForWithdrawalsTest() {
        send.listAsset(COINS, 0);
        send.listing(BOOK, InstrumentKind.Spot, COINS, 100);
        send.request(Sender.OPERATOR);
        send.deposit(SELLER, COINS, 1_000_000);
    }

    @Test
    void byFills() {
        int[] buyers = IntStream.rangeClosed(2, 101)
                .map(account -> venue.open(account, 1_000))
                .toArray();
        IntStream.range(0, buyers.length).forEach(each -> venue.order(seller, BOOK, Side.Sell, 1, 100));
        send.massCancel(seller, 0); // So the bids themselves need no more memory.
        send.deposit(2, COINS, 1);
        send.withdraw(2, COINS, 1); // And one place for a balance is free.
        fillNearlyAllThatTradersMayUse();

        IntStream.of(buyers).forEach(buyer -> venue.order(buyer, BOOK, Side.Buy, 1, 100));
        int accepted = venue.core.openOrders();
        send.order(BOOK, Side.Sell, 100, buyers.length).timeInForce(TimeInForce.ImmediateOrCancel);
        send.request(seller);

        assertThat(accepted).isGreaterThan(1);
        assertThat(venue.core.openOrders()).isZero();
        assertThat(bytesLeftForTraders()).isNotNegative();
    }

    @Test
    void byMovesOfFunds() {
        IntStream.rangeClosed(2, 101).forEach(account -> send.openSubAccount(account, SELLER));
        fillNearlyAllThatTradersMayUse();

        IntStream.rangeClosed(2, 101).forEach(this::moveACoinTo);

        assertThat(bytesLeftForTraders()).isNotNegative();
        assertThat(venue.rejection()).isEqualTo(RejectReason.VenueFull);
        moveACoinTo(2);
        assertThat(venue.rejection()).isNull();
    }

    private void moveACoinTo(int account) {
        send.write(new MoveFundsEncoder()::wrapAndApplyHeader)
                .fromAccountId(SELLER)
                .toAccountId(account)
                .assetId((short) COINS)
                .amount(1);
        send.request(seller);
    }

    private void fillNearlyAllThatTradersMayUse() {
        send.alive(Sender.NODE, 2, 40);
        while (bytesLeftForTraders() > 2_000) {
            send.fundInsurance(1);
        }
    }

    private long bytesLeftForTraders() {
        return venue.core.roomBytes() * 15 / 16 - venue.core.footprintBytes();
    }
}
