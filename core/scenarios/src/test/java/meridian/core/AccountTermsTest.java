package meridian.core;

import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.PERPETUAL;
import static meridian.core.fixture.Exchange.SPOT;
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
