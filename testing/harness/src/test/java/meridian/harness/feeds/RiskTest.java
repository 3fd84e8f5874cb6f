package meridian.harness.feeds;

import static meridian.harness.feeds.Listings.MID;
import static meridian.harness.feeds.Listings.OPERATOR;
import static meridian.harness.feeds.Listings.PASSWORD;
import static meridian.harness.feeds.Listings.USD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.IntStream;
import meridian.client.query.AccountStatement;
import meridian.client.query.AccountStatement.Balance;
import meridian.client.query.AccountStatement.Position;
import meridian.client.query.QueryClient;
import meridian.client.query.QueryException;
import meridian.client.query.ReferenceData;
import meridian.platform.NodeRole;
import meridian.protocol.sbe.RefusalReason;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimelineCause;
import meridian.risk.Risk;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RiskTest {
    private static final int ALICE = 10;
    private static final int WHALE = 11;
    private static final long RICH = 1_000_000_000;
    /** Alice then lacks 18,125 of the margin that a liquidation restores, and selling one at 9,290 frees about 525. */
    private static final long LEFT_AT_9_300 = 100 - 35;

    private final ScriptedVenue venue = new ScriptedVenue(2);
    private List<InetSocketAddress> frontEnds;

    @BeforeEach
    void aliceBuysAHundredAtNineTimesLeverage() {
        venue.openTrader(ALICE, 0, 110_500);
        venue.openTrader(WHALE, 0, RICH);
        venue.trade(ALICE, WHALE, 1, MID, 100);
        frontEnds = venue.start(NodeRole.RISK, Risk::new);
    }

    @AfterEach
    void close() {
        venue.close();
    }

    @Test
    void aTraderSeesHerOwnAccountAtAStatedNumber() {
        venue.indexPrice(1, 9_900);

        AccountStatement account = as(ALICE).account(0);

        assertThat(account.sequence()).isEqualTo(venue.core.sequence());
        assertThat(account.balances()).containsExactly(new Balance(USD, 110_000, 0));
        assertThat(account.positions()).containsExactly(new Position(1, 100, 1_000_000, -10_000, 0, 0));
        assertThat(account.marks()).containsOnlyKeys(1).containsValue(9_900L);
        assertThat(List.of(account.equity(), account.initialMargin(), account.maintenanceMargin(), account.free()))
                .containsExactly(100_000L, 99_000L, 49_500L, 1_000L);
    }

    /** In an overload they stay up to a second behind. Whoever asked again for the newest outcome was refused for as long as that lasted. */
    @Test
    void aQueryWaitsForReplicasThatNoOtherFrontEndCouldBetter() {
        QueryClient alice = as(ALICE);
        alice.account(0);
        int dials = venue.clientDials;
        long caughtUpNanos = venue.nanoTime() + 1_200_000_000;
        venue.clients.add(nowNanos -> {
            venue.replicas.forEach(replica -> replica.certifying = nowNanos >= caughtUpNanos);
            return 0;
        });
        venue.run(10);
        venue.indexPrice(1, 9_900);

        assertThat(alice.atLeast(venue.core.sequence()).account(0).equity()).isEqualTo(100_000);
        assertThat(venue.clientDials).as("it was never refused").isEqualTo(dials);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aClientWhoseRecordIsLostIsToldOnceAndThenAnswered(boolean hasAskedBefore) {
        venue.startTimelineWithPrice(0xA);
        venue.run(100);
        QueryClient alice = as(ALICE);
        if (hasAskedBefore) {
            alice.account(0);
        }
        long lostOutcome = venue.core.sequence() + 1_000_000;
        alice.atLeast(lostOutcome);
        venue.startTimeline(0xB, TimelineCause.Restored);

        assertThatThrownBy(() -> alice.account(0))
                .isInstanceOfSatisfying(
                        QueryException.class, loss -> assertThat(loss.refusal()).contains(RefusalReason.HistoryLost))
                .hasMessageContaining("record " + lostOutcome);
        assertThat(alice.account(0).accountId()).isEqualTo(ALICE);
    }

    @Test
    void aTraderMayAskWhetherHerOwnSessionIsInUseAndAboutNoOther() {
        assertThat(as(ALICE).sessionTerms(ALICE).accountId()).isEqualTo(ALICE);
        assertThatThrownBy(() -> as(ALICE).isLoggedIn(WHALE)).hasMessageContaining("NotPermitted");
    }

    @Test
    void aQueryThatSomebodyElsesExceptionCutShortDoesNotAnswerTheNext() {
        QueryClient operator = as(OPERATOR);
        operator.account(ALICE);
        venue.beforeNextStep.add(() -> {
            throw new IllegalStateException("another client of the network");
        });
        assertThatThrownBy(() -> operator.account(ALICE)).hasMessage("another client of the network");

        assertThat(operator.account(WHALE).accountId()).isEqualTo(WHALE);
        assertThat(operator.account(ALICE).accountId()).isEqualTo(ALICE);
    }

    @Test
    void aQueryFromACallbackDoesNotAnswerTheOneThatIsUnderWay() {
        QueryClient operator = as(OPERATOR);
        venue.beforeNextStep.add(
                () -> assertThatThrownBy(() -> operator.account(WHALE)).isInstanceOf(IllegalStateException.class));

        assertThat(operator.account(ALICE).accountId()).isEqualTo(ALICE);
    }

    @Test
    void onlyAnOperatorSeesAnothersAccountOrWhetherItExists() {
        QueryClient alice = as(ALICE);
        assertThatThrownBy(() -> alice.account(WHALE)).hasMessageContaining("NotPermitted");
        assertThatThrownBy(() -> alice.account(999)).hasMessageContaining("NotPermitted");
        assertThatThrownBy(alice::venue).hasMessageContaining("NotPermitted");

        QueryClient operator = as(OPERATOR);
        assertThat(operator.account(WHALE).accountId()).isEqualTo(WHALE);
        assertThat(operator.venue().witnesses()).containsExactly(1);
        assertThatThrownBy(() -> operator.account(-1)).hasMessageContaining("UnknownAccount");
        assertThatThrownBy(() -> new QueryClient(venue, venue, frontEnds, WHALE, "guess").account(0))
                .hasMessageContaining("wrong session or password");
    }

    @Test
    void anAccountHasSixteenConnectionsHoweverManySessionsItHas() {
        int alicesOther = 12;
        venue.openSession(alicesOther, SessionKind.Trader, ALICE);
        frontEnds = frontEnds.subList(0, 1);
        List<QueryClient> held = IntStream.range(0, 16)
                .mapToObj(count -> as(count % 2 == 0 ? ALICE : alicesOther))
                .toList();
        held.forEach(client -> client.account(0));
        venue.clients.addAll(held);

        try (QueryClient oneMore = as(ALICE)) {
            assertThatThrownBy(() -> oneMore.account(0)).hasMessageContaining("16 connections");
        }
        assertThat(as(WHALE).account(0).accountId()).isEqualTo(WHALE);
        held.get(0).close();
        assertThat(as(alicesOther).account(0).accountId()).isEqualTo(ALICE);
    }

    @Test
    void aChangeOfPasswordEndsTheConnectionsMadeWithTheOldOneAndNoOthers() {
        QueryClient alice = as(ALICE);
        QueryClient whale = as(WHALE);
        alice.account(0);
        whale.account(0);

        venue.changePassword(ALICE, "brand.new");

        assertThatThrownBy(() -> alice.account(0)).hasMessageContaining("wrong session or password");
        assertThat(whale.account(0).accountId()).isEqualTo(WHALE);
    }

    @Test
    void aDisabledSessionIsPutOutAndKeptOutUntilItIsEnabled() {
        QueryClient alice = as(ALICE);
        QueryClient whale = as(WHALE);
        alice.account(0);
        whale.account(0);

        venue.disableSession(ALICE, true);

        assertThatThrownBy(() -> alice.account(0))
                .hasMessageContaining("the session is disabled")
                .hasMessageNotContaining("no front end answered");
        assertThat(whale.account(0).accountId()).isEqualTo(WHALE);
        assertThatThrownBy(() -> new QueryClient(venue, venue, frontEnds, ALICE, "guess").account(0))
                .hasMessageContaining("wrong session or password");

        venue.disableSession(ALICE, false);
        assertThat(as(ALICE).account(0).accountId()).isEqualTo(ALICE);
    }

    @Test
    void connectionsMadeWithAnOldPasswordDoNotKeepTheAccountsPlaces() {
        QueryClient thief = as(ALICE);
        thief.account(0);
        venue.clients.add(thief);
        venue.changePassword(ALICE, "brand.new");
        venue.run(2_100);
        assertThat(thief.connected()).isFalse();
    }

    @Test
    void eitherReplicaMayFreezeWithoutAClientHavingToMove() {
        QueryClient alice = as(ALICE);
        alice.account(0);
        InetSocketAddress first = alice.replica();
        for (ScriptedReplica victim : venue.replicas) {
            long startNanos = venue.nanoTime();
            victim.frozen = true;
            assertThat(alice.account(0).accountId()).isEqualTo(ALICE);
            assertThat(venue.nanoTime() - startNanos).isLessThan(50_000_000);
            victim.frozen = false;
            venue.run(10);
        }
        assertThat(alice.replica()).isEqualTo(first);
    }

    @Test
    void anybodySeesWhatIsListed() {
        ReferenceData reference = as(ALICE).reference();

        assertThat(reference.assets()).containsExactly(new ReferenceData.Asset(USD, "USD", 2));
        assertThat(reference.instruments()).hasSize(2);
        assertThat(reference.instrument("PERP-2").orElseThrow().makerFeeBps()).isEqualTo(-2);
        ReferenceData.Instrument traded = reference.instrument("PERP-1").orElseThrow();
        assertThat(traded.indexStepBps()).isEqualTo(250);
        assertThat(List.of(
                        traded.tierQuantity(),
                        traded.maxOpenInterest(),
                        traded.impactNotional(),
                        traded.openInterest()))
                .containsExactly(100_000_000L, 1_000_000_000L, 100 * MID, 100L);
    }

    @Test
    void noAnswerIsUncertifiedOrOlderThanAskedFor() {
        QueryClient alice = as(ALICE);
        alice.account(0);
        venue.replicas.forEach(replica -> replica.certifying = false);
        venue.indexPrice(1, 9_900);
        assertThatThrownBy(() -> alice.account(0))
                .hasMessageContaining("no front end answered")
                .hasMessageNotContaining("sequence number 0");

        venue.replicas.forEach(replica -> replica.certifying = true);
        assertThatThrownBy(
                        () -> alice.atLeast(venue.core.sequence() + 1_000_000).account(0))
                .hasMessageContaining("has not reached");
    }

    @Test
    void riskIsCurrentForAsLongAsOneReplicaGetsItsLooksCertified() {
        venue.replicas.get(0).certifying = false;
        venue.run(7_000);
        assertThat(venue.core.riskIsCurrent()).isTrue();

        venue.replicas.get(1).certifying = false;
        venue.run(6_200);
        assertThat(venue.core.riskIsCurrent()).isFalse();

        venue.replicas.get(0).certifying = true;
        venue.run(100);
        assertThat(venue.core.riskIsCurrent()).isTrue();
    }

    @Test
    void twoReplicasLiquidateOnce() {
        venue.place(WHALE, 1, Side.Buy, 9_290, 1_000);
        venue.jumpIndex(1, 9_300);
        venue.run(3_000);

        assertThat(venue.replicas).allMatch(replica -> replica.submitted == 1);
        assertThat(venue.core.account(ALICE).liquidationCount()).isEqualTo(1);
        assertThat(venue.core.positionSize(ALICE, 1)).isEqualTo(LEFT_AT_9_300);
    }

    @Test
    void theLargestPositionGoesFirstAndTheRestStaysIfThatIsEnough() {
        venue.openTrader(12, 0, 110_500);
        venue.trade(12, WHALE, 1, MID, 10);
        venue.trade(12, WHALE, 2, MID, 90);
        venue.place(WHALE, 1, Side.Buy, MID - 10, 1_000);
        venue.place(WHALE, 2, Side.Buy, 9_190, 1_000);
        venue.jumpIndex(2, 9_200);
        venue.run(1_000);

        assertThat(venue.core.positionSize(12, 2)).isEqualTo(90 - 39);
        assertThat(venue.core.positionSize(12, 1)).isEqualTo(10);
    }

    @Test
    void withoutBidsABankruptIsDeleveragedAgainstTheMostLeveragedWinner() {
        venue.openTrader(12, 0, 200_000);
        venue.openTrader(13, 0, RICH);
        venue.trade(13, 12, 1, MID, 70);
        venue.jumpIndex(1, 8_500);
        venue.run(1_000);

        assertThat(venue.core.positionSize(ALICE, 1)).isZero();
        assertThat(venue.core.positionSize(12, 1)).isZero();
        assertThat(venue.core.positionSize(WHALE, 1)).isEqualTo(-70);
    }

    @Test
    void whoeverWasNamedForALiquidationThatTheBookTookIsStillFirstInLine() {
        aLeveragedShortFacesASecondLong(140_500, 100);
        assertThat(venue.core.positionSize(ALICE, 1)).isLessThan(90);
        assertThat(venue.core.positionSize(12, 1)).isEqualTo(-10);

        venue.place(WHALE, 1, Side.Sell, 9_100, venue.core.positionSize(ALICE, 1));
        long whalesPosition = venue.core.positionSize(WHALE, 1);
        venue.jumpIndex(1, 8_700);
        venue.run(300);

        assertThat(venue.core.positionSize(WHALE, 1)).isGreaterThan(whalesPosition);
        assertThat(venue.core.positionSize(12, 1)).isZero();
    }

    @Test
    void evenWhileThatLiquidationIsOnItsWay() {
        aLeveragedShortFacesASecondLong(110_500, 40);

        assertThat(venue.core.positionSize(WHALE, 1) > -190 && venue.core.positionSize(12, 1) < 0)
                .as("the unleveraged short was taken while the leveraged one had something left")
                .isFalse();
    }

    @Test
    void howeverManyAreOnTheirWay() {
        venue.openTrader(12, 0, 20 * 11_050);
        for (int id = 100; id < 120; id++) {
            venue.openTrader(id, 0, 11_050);
            venue.trade(id, 12, 1, MID, 10);
        }
        venue.openTrader(14, 0, RICH);
        venue.jumpIndex(1, 9_350);
        venue.run(300);
        venue.jumpIndex(1, 9_000);
        venue.place(14, 1, Side.Buy, 9_000, 100);
        venue.run(300);

        assertThat(venue.core.positionSize(WHALE, 1) > -100 && venue.core.positionSize(12, 1) < 0)
                .as("the unleveraged short was taken while the leveraged one had something left")
                .isFalse();
    }

    @Test
    void norIsOneWhoWasTooSmallForAnEarlierLiquidationPassedOver() {
        venue.openTrader(13, 0, 300 * 1_105);
        venue.trade(13, WHALE, 1, MID, 300);
        for (int id = 100; id < 110; id++) {
            venue.openTrader(id, 0, 1_105);
            venue.openTrader(id + 10, 0, 1_105);
            venue.trade(id, id + 10, 1, MID, 1);
        }
        venue.trade(WHALE, ALICE, 1, MID, 100);
        venue.jumpIndex(1, 9_350);
        venue.run(300);
        venue.jumpIndex(1, 9_000);
        venue.run(300);

        for (int id = 100; id < 120; id++) {
            assertThat(venue.core.positionSize(id, 1)).as("account %d", id).isZero();
        }
    }

    /** The short is account 12. The one bid is enough for the first liquidation. */
    private void aLeveragedShortFacesASecondLong(long centsOfTheLong, long bid) {
        venue.openTrader(12, 0, 11_050);
        venue.openTrader(13, 0, centsOfTheLong);
        venue.openTrader(14, 0, RICH);
        venue.trade(13, 12, 1, MID, 10);
        venue.trade(13, WHALE, 1, MID, 90);
        venue.jumpIndex(1, 9_350);
        venue.run(300);
        venue.jumpIndex(1, 9_100);
        venue.place(14, 1, Side.Buy, 9_100, bid);
        venue.run(300);
    }

    @Test
    void anAccountThatCannotBeClosedIsTriedSeldomButNotForgotten() {
        venue.jumpIndex(1, 9_300);
        venue.run(10_000);
        assertThat(venue.replicas).allMatch(replica -> replica.submitted <= 10);
        assertThat(venue.core.positionSize(ALICE, 1)).isEqualTo(100);

        venue.place(WHALE, 1, Side.Buy, 9_290, 1_000);
        venue.run(2_200);
        assertThat(venue.core.positionSize(ALICE, 1)).isEqualTo(LEFT_AT_9_300);
    }

    @Test
    void aWaveIsPacedAndCompleted() {
        for (int id = 100; id < 3_100; id++) {
            venue.openTrader(id, 0, 11_050);
            venue.trade(id, WHALE, 1, MID, 10);
        }
        venue.place(WHALE, 1, Side.Buy, 9_290, 100_000);
        venue.jumpIndex(1, 9_300);
        for (int period = 0; period < 50; period++) {
            List<Integer> before =
                    venue.replicas.stream().map(replica -> replica.submitted).toList();
            venue.run(10);
            assertThat(venue.replicas)
                    .as("96,000 a second")
                    .allMatch(replica -> replica.submitted - before.get(venue.replicas.indexOf(replica)) <= 960);
        }
        assertThat(venue.replicas).allMatch(replica -> replica.submitted > 0);

        venue.run(2_500);
        assertThat(IntStream.range(100, 3_100)).allMatch(id -> venue.core.positionSize(id, 1) == 10 - 4);
    }

    @Test
    void whileReplicasLagOnlyALoginForTheListingsIsAdmittedAndItGetsNothingElse() {
        venue.replicas.forEach(replica -> replica.lagNanos = 60_000_000_000L);
        venue.run(20);
        QueryClient listings = as(ALICE).onlyListings();

        assertThat(listings.referenceOfAnyAge().instruments()).isNotEmpty();
        assertThatThrownBy(() -> listings.account(0)).hasMessageContaining("only ReferenceQuery");
        assertThatThrownBy(as(ALICE)::referenceOfAnyAge).hasMessageContaining("no front end answered");
    }

    private QueryClient as(int sessionId) {
        return new QueryClient(venue, venue, frontEnds, sessionId, PASSWORD);
    }
}
