package meridian.core;

import static meridian.core.fixture.Exchange.COIN;
import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.MARK;
import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.SPOT;
import static meridian.core.fixture.Exchange.USD;
import static meridian.core.fixture.Sender.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Trader;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.MoveFundsEncoder;
import meridian.protocol.sbe.OpenSubAccountEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SetAccountTierEncoder;
import meridian.protocol.sbe.SetFeeTierEncoder;
import meridian.protocol.sbe.SetPositionLimitEncoder;
import org.junit.jupiter.api.Test;

class AccountTermsTest {
    private static final int SUB = 50;

    private final Exchange exchange =
            new Exchange(2, listing -> listing.makerFeeBps((short) 10).takerFeeBps((short) 20));
    private final Sender send = exchange.send;
    private final Trader alice = exchange.trader(SPOT, 100_000);
    private final Trader bob = exchange.trader(SPOT, 100_000);

    @Test
    void aTierLowersTheFeesOfOpenOrdersAndNeverRaisesThem() {
        alice.sells(100).at(100);
        putInTier(alice, 1, -5, 8);
        putInTier(bob, 2, 30, 30);
        bob.buys(100).at(100);
        alice.hears("filled #1: 100 at 100 as Maker, 0 open, fee -5");
        bob.hears("accepted #1: Buy 100 at 100", "filled #1: 100 at 100 as Taker, 0 open, fee 20");
    }

    @Test
    void aRebateIsAtMostWhatTheTakerPays() {
        putInTier(alice, 1, -50, 8);
        putInTier(bob, 2, 0, 3);
        alice.sells(100).at(100);
        bob.buys(100).at(100);
        alice.hears("filled #1: 100 at 100 as Maker, 0 open, fee -3");
    }

    @Test
    void perpetualsHaveRatesOfTheirOwn() {
        putInTier(alice, 1, -5, 8);
        alice.on(PERPETUAL).sells(100).at(100);
        bob.on(PERPETUAL).buys(100).at(100);
        alice.hears("filled #1: 100 at 100 as Maker, 0 open, fee 1");
    }

    @Test
    void aBookAndATierCanChargeFractionsOfABasisPoint() {
        Exchange fine = Exchange.bitcoin(listing -> listing.makerFeeBps((short) -1)
                .makerFeeDiscount((byte) 25)
                .takerFeeBps((short) 6)
                .takerFeeDiscount((byte) 50));
        Trader maker = fine.trader(PERPETUAL, 100_000 * USD);
        Trader taker = fine.trader(PERPETUAL, 100_000 * USD);
        maker.sells(2 * COIN).at(MARK);

        taker.buys(COIN).at(MARK);
        fine.send
                .write(new SetFeeTierEncoder()::wrapAndApplyHeader)
                .tier((short) 1)
                .perpetualTakerBps((short) 1)
                .perpetualTakerDiscount((byte) 90);
        fine.send.request(OPERATOR);
        fine.send
                .write(new SetAccountTierEncoder()::wrapAndApplyHeader)
                .accountId(taker.account())
                .tier((short) 1);
        fine.send.request(OPERATOR);
        taker.buys(COIN).at(MARK);

        // Of 60,000 the taker pays 5.5 and then 0.1 basis points, and the maker gets 1.25 and then what the taker paid.
        assertThat(taker.margin().equity()).isEqualTo(100_000 * USD - 33 * USD - 6 * USD / 10);
        assertThat(maker.margin().equity()).isEqualTo(100_000 * USD + 75 * USD / 10 + 6 * USD / 10);
    }

    @Test
    void aPositionLimitBindsOneAccountAndLetsItClose() {
        Trader limited = alice.on(PERPETUAL);
        Trader other = bob.on(PERPETUAL);
        other.sells(100).at(100);
        limit(limited, 30);

        limited.buys(20).at(100);
        limited.buys(11).at(100);
        limited.isRefused(RejectReason.PositionLimit, 30, 31);

        limit(limited, 0);
        other.buys(50).at(99);
        limited.sells(20).at(99);
        assertThat(limited.size()).isZero();
        limited.sells(1).at(99);
        limited.isRefused(RejectReason.PositionLimit, 0, 1);

        limit(limited, -1);
        limited.buys(80).at(100);
        assertThat(limited.size()).isEqualTo(80);
    }

    @Test
    void onlyAParentMovesFundsAndOnlyWithinItsFamily() {
        Trader sub = openSubAccount();
        move(alice, alice.account(), SUB, 700);
        alice.hears("SubAccountTransfer: -700 of asset 1, balance 99300, copy No", "done");
        sub.hears("SubAccountTransfer: 700 of asset 1, balance 700, copy No");

        move(sub, alice.account(), SUB, 1);
        sub.isRefused(RejectReason.NotPermitted);
        move(alice, SUB, bob.account(), 1);
        alice.isRefused(RejectReason.NotPermitted);
        move(bob, SUB, bob.account(), 1);
        bob.isRefused(RejectReason.NotPermitted);
        move(alice, alice.account(), SUB, -1);
        alice.isRefused(RejectReason.InvalidField);
        send.freezeWithdrawals(SUB, Flag.Yes);
        move(alice, SUB, alice.account(), 1);
        alice.isRefused(RejectReason.WithdrawalsFrozen);
    }

    @Test
    void aSubAccountKeepsItsMarginAndItsLossStaysInIt() {
        Trader sub = openSubAccount().on(PERPETUAL);
        send.fundInsurance(10_000);
        move(alice, alice.account(), SUB, 1_100);
        bob.on(PERPETUAL).sells(100).at(100);
        sub.buys(100).at(100);
        move(alice, SUB, alice.account(), 81);
        alice.isRefused(RejectReason.InsufficientFunds);
        move(alice, SUB, alice.account(), 80);

        exchange.jump(PERPETUAL, 85);
        sub.isLiquidated(bob);

        assertThat(sub.size()).isZero();
        alice.has(DOLLARS, 98_980, 0);
    }

    @Test
    void aFamilyHasOneLevelAndAHundredSubAccounts() {
        IntStream.range(SUB, SUB + 100).forEach(id -> open(id, alice.account()));
        assertThat(exchange.core.subAccounts(alice.account())).hasSize(100);
        open(200, alice.account());
        exchange.expectOperator("rejected: TooManySubAccounts 0");
        open(200, SUB);
        exchange.expectOperator("rejected: InvalidField 0");
    }

    private void putInTier(Trader trader, int tier, int makerBps, int takerBps) {
        send.write(new SetFeeTierEncoder()::wrapAndApplyHeader)
                .tier((short) tier)
                .spotMakerBps((short) makerBps)
                .spotTakerBps((short) takerBps)
                .perpetualMakerBps((short) 1)
                .perpetualTakerBps((short) 2);
        send.request(OPERATOR);
        send.write(new SetAccountTierEncoder()::wrapAndApplyHeader)
                .accountId(trader.account())
                .tier((short) tier);
        send.request(OPERATOR);
        exchange.expectOperator("done");
    }

    private void limit(Trader trader, long quantity) {
        send.write(new SetPositionLimitEncoder()::wrapAndApplyHeader)
                .accountId(trader.account())
                .instrumentId((short) PERPETUAL)
                .maxQuantity(quantity);
        send.request(OPERATOR);
        exchange.expectOperator("done");
    }

    private Trader openSubAccount() {
        open(SUB, alice.account());
        return exchange.session(SUB, SPOT, session -> {});
    }

    private void open(int account, int parent) {
        send.write(new OpenSubAccountEncoder()::wrapAndApplyHeader)
                .accountId(account)
                .parentId(parent);
        send.request(OPERATOR);
    }

    private void move(Trader sender, int from, int to, long dollars) {
        send.write(new MoveFundsEncoder()::wrapAndApplyHeader)
                .fromAccountId(from)
                .toAccountId(to)
                .assetId((short) DOLLARS)
                .amount(dollars);
        send.request(sender.session());
    }
}
