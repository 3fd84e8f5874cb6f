package meridian.harness.feeds;

import static meridian.harness.feeds.Listings.OPERATOR;
import static meridian.harness.feeds.Listings.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.marketdata.MarketData;
import meridian.platform.NodeRole;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.AccountQueryEncoder;
import meridian.protocol.sbe.BookView;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.ReferenceQueryEncoder;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.SnapshotStartDecoder;
import meridian.protocol.sbe.SubscribeEncoder;
import meridian.protocol.soup.LoginRequest;
import meridian.protocol.soup.Soup;
import meridian.risk.Risk;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What somebody without a password, or with a single one, can take from the others. Callers have addresses of their own here. */
class StrangersTest {
    private static final DirectBuffer HEARTBEAT = Soup.packet(Soup.CLIENT_HEARTBEAT);
    private static final String HOME = "10.0.0.1";
    private static final String ELSEWHERE = "10.0.0.2";

    /** Of the two seconds, once the library has found that its front end is silent. */
    private static final long MILLIS_LEFT_AFTER_A_FREEZE = 1_300;

    private final ScriptedVenue venue = new ScriptedVenue(2);
    private LinkHandler port;
    private int callers;

    @BeforeEach
    void openMarket() {
        venue.openTrader(10, 0, 1_000_000_000_000L);
        venue.openTrader(11, 0, 1_000_000_000_000L);
        port = venue.listeners.get(
                venue.start(NodeRole.MARKETDATA, MarketData::new).get(0));
    }

    @AfterEach
    void close() {
        venue.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {HOME, ELSEWHERE})
    void idleSocketsDisplaceOnlyEachOther(String from) {
        Caller trader = new Caller(HOME).logIn(10, PASSWORD);
        List<Caller> idle = Stream.generate(() -> new Caller(from)).limit(5_000).toList();
        Caller later = new Caller(HOME).logIn(11, PASSWORD);
        venue.run(20);

        assertThat(List.of(trader, later)).allMatch(Caller::isAccepted);
        assertThat(idle).filteredOn(Caller::isOpen).hasSizeBetween(4_072, 4_096);
        venue.run(5_100);
        assertThat(idle).noneMatch(Caller::isOpen);
    }

    @Test
    void strangersWithAnAddressEachDoNotDisplaceAFirmThatHasLoggedInBefore() {
        new Caller(HOME).logIn(10, PASSWORD);
        venue.run(20);
        List<Caller> firm = Stream.generate(() -> new Caller(HOME)).limit(100).toList();
        IntStream.range(0, 5_000).forEach(each -> new Caller("10.6." + each / 250 + "." + each % 250));

        assertThat(firm).allMatch(Caller::isOpen);
    }

    @Test
    void theSubscribersOfALostFrontEndDoNotDisplaceEachOther() {
        IntStream.range(100, 200).forEach(id -> venue.openTrader(id, 0, 1));
        venue.run(10);
        List<Caller> crowd =
                Stream.generate(() -> new Caller(HOME)).limit(2_500).toList();
        crowd.stream().filter(Caller::isOpen).forEach(caller -> caller.logIn(100 + caller.number % 100, PASSWORD));
        venue.run(400);

        assertThat(crowd.stream().filter(Caller::isAccepted).count()).isEqualTo(2_500);
    }

    @Test
    void norDoAsManyAsAFrontEndTakesWhileTheirLoginsWait() {
        IntStream.range(100, 500).forEach(id -> venue.openTrader(id, 0, 1));
        venue.run(10);
        List<Caller> crowd = logInCrowd(10_000);
        venue.run(1_100);

        assertThat(crowd.stream().filter(Caller::isAccepted).count()).isEqualTo(10_000);
    }

    @Test
    void fourThreadsShareThePlacesThatStrangersMayBorrow() {
        ScriptedFrontEnd frontEnd = venue.frontEnds.get(0);
        List<LinkHandler> threads = new ArrayList<>(List.of(port));
        while (threads.size() < 4) {
            venue.clients.add(frontEnd.newFeedsThread());
            threads.add(venue.listeners.get(frontEnd.address()));
        }
        venue.runUntil("every thread", frontEnd::isReady);

        List<Caller> strangers = new ArrayList<>();
        for (LinkHandler thread : threads) {
            port = thread;
            for (int count = 0; count < 10_000; count++) {
                strangers.add(count < 5_000 ? new Caller(ELSEWHERE).logIn(10, "guess") : new Caller(ELSEWHERE));
            }
        }

        assertThat(strangers.stream().filter(Caller::isOpen).count()).isEqualTo(10_000 + 4 * 1_024);
    }

    /** The process's open files are reckoned by the number of subscribers, and its traders need the rest. */
    @Test
    void strangersBorrowOnlyThePlacesThatAreFree() {
        IntStream.range(100, 500).forEach(id -> venue.openTrader(id, 0, 1));
        venue.run(10);
        List<Caller> subscribers = logInCrowd(7_000);
        venue.run(800);
        List<Caller> idle =
                Stream.generate(() -> new Caller(ELSEWHERE)).limit(5_000).toList();
        assertThat(idle.stream().filter(Caller::isOpen).count()).isEqualTo(3_000);

        List<Caller> guesses = Stream.generate(() -> new Caller(ELSEWHERE).logIn(10, "guess"))
                .limit(5_000)
                .toList();
        assertThat(guesses.stream().filter(Caller::isOpen).count()).isEqualTo(3_000);
        assertThat(idle.stream().filter(Caller::isOpen).count()).isBetween(1_000L, 1_024L);
        assertThat(subscribers).allMatch(Caller::isAccepted);
    }

    @Test
    void aCrowdHasItsBooksInTimeFromAThreadWithTimeToSpare() {
        assertThat(millisToServeACrowd(1)).isLessThan(MILLIS_LEFT_AFTER_A_FREEZE);
    }

    /** Under this crowd a thread on a busy machine was traced at 49 to 90 cycles a second. */
    @Test
    void aCrowdHasItsBooksInTimeFromABusyThread() {
        assertThat(millisToServeACrowd(11)).isLessThan(MILLIS_LEFT_AFTER_A_FREEZE);
    }

    @Test
    void andFromOneThatMakesThirtyCyclesASecond() {
        assertThat(millisToServeACrowd(33)).isLessThan(MILLIS_LEFT_AFTER_A_FREEZE);
    }

    @Test
    void andFromOneThatMakesTen() {
        assertThat(millisToServeACrowd(100)).isLessThan(MILLIS_LEFT_AFTER_A_FREEZE);
    }

    private long millisToServeACrowd(int millisPerCycle) {
        IntStream.range(100, 500).forEach(id -> venue.openTrader(id, 0, 1));
        venue.run(10);
        List<Caller> waiting = new ArrayList<>(logInCrowd(5_050));
        Set<Caller> subscribed = new HashSet<>();
        long millis = 0;
        for (; !waiting.isEmpty() && millis < 2_000; millis++) {
            venue.frontEnds.get(0).frozen = millis % millisPerCycle != 0;
            venue.run(1);
            for (Caller caller : waiting) {
                if (caller.isAccepted() && subscribed.add(caller)) {
                    caller.subscribe(1, BookView.Conflated, 0);
                }
            }
            waiting.removeIf(caller -> caller.messages > 1);
        }
        return millis;
    }

    private List<Caller> logInCrowd(int size) {
        return IntStream.range(0, size)
                .mapToObj(number -> new Caller(HOME).logIn(100 + number % 400, PASSWORD))
                .toList();
    }

    @Test
    void heartbeatsWithoutALoginEndTheConnection() {
        Caller stranger = new Caller(ELSEWHERE);
        assertThat(stranger.sendUntilStopped(HEARTBEAT)).isLessThan(100);
        assertThat(stranger.isOpen()).isFalse();
    }

    @Test
    void aFloodAfterALoginIsReadSlowly() {
        Caller trader = new Caller(HOME).logIn(10, PASSWORD);
        venue.run(20);
        int frames = 0;
        for (int step = 0; step < 1_000; step++) {
            frames += trader.sendUntilStopped(HEARTBEAT);
            venue.run(1);
        }
        assertThat(frames).isBetween(10_000, 13_000);
        assertThat(trader.isOpen()).isTrue();
    }

    /** The table that this replaced had 16,384 places, so one of these sessions shared the victim's. */
    @Test
    void wrongPasswordsHoldUpNoOtherAddressAndNoOtherSession() {
        Caller guess = new Caller(ELSEWHERE).logIn(10, "guess");
        venue.run(20);
        assertThat(guess.isOpen()).isFalse();
        Caller nextGuess = new Caller(ELSEWHERE).logIn(10, "another");
        Caller neighbour = new Caller(ELSEWHERE).logIn(11, PASSWORD);
        venue.run(20);
        assertThat(neighbour.isAccepted()).isTrue();
        assertThat(nextGuess.isOpen()).as("held for a second").isTrue();

        for (int sessionId = 0; sessionId < 20_000; sessionId++) {
            new Caller(ELSEWHERE).logIn(sessionId, "guess");
            venue.run(sessionId % 10 == 0 ? 1 : 0);
            if (sessionId % 1_000 == 0) {
                Caller victim = new Caller(HOME).logIn(10, PASSWORD);
                venue.run(30);
                assertThat(victim.isAccepted()).isTrue();
            }
        }
    }

    @Test
    void guessesMadeAtOnceAreStillAnsweredOneASecond() {
        List<Caller> guesses = IntStream.range(0, 20)
                .mapToObj(guess -> new Caller(ELSEWHERE).logIn(10, "guess" + guess))
                .toList();
        Caller luckyGuess = new Caller(ELSEWHERE).logIn(10, PASSWORD);

        venue.run(2_500);

        assertThat(guesses).filteredOn(guess -> !guess.isOpen()).hasSizeBetween(1, 3);
        assertThat(luckyGuess.isAccepted()).isFalse();
    }

    /** More than the replicas will judge, so that the line for this session is never empty. */
    @Test
    void guessesFromHundredsOfAddressesAreLimitedAndKeepTheOwnerWaitingLittle() {
        List<Caller> guesses = new ArrayList<>();
        for (int guess = 0; guess < 1_000; guess++) {
            guesses.add(new Caller("10.6." + guess % 2 + "." + guess / 2 % 200).logIn(10, "guess"));
            venue.run(4);
        }
        // Four seconds of two replicas, and their first bursts.
        assertThat(guesses).filteredOn(guess -> !guess.isOpen()).hasSizeBetween(400, 870);

        Caller owner = new Caller(HOME).logIn(10, PASSWORD);
        venue.run(150);
        assertThat(owner.isAccepted()).isTrue();
    }

    /** A command asks for reference data first, so this would keep her from halting a market. */
    @Test
    void aGuesserAtTheOperatorsAddressDoesNotKeepHerFromThePortForQueries() {
        port = venue.listeners.get(venue.start(NodeRole.RISK, Risk::new).get(0));
        List<Caller> guesses = new ArrayList<>();
        Caller operator = null;
        int answered = 0;
        for (int millis = 0; millis < 4_000; millis++) {
            guesses.removeIf(guess -> !guess.isOpen());
            for (; guesses.size() < 50; answered++) {
                guesses.add(new Caller(HOME).logIn(OPERATOR, "guess" + answered));
            }
            operator = millis == 2_500 ? new Caller(HOME).logIn(OPERATOR, PASSWORD) : operator;
            venue.run(1);
        }

        assertThat(operator.isAccepted()).isTrue();
        assertThat(answered).as("each socket waits out a second").isLessThanOrEqualTo(50 * 5);
    }

    @Test
    void norATraderFromAPortWhereItHasLoggedInFromThere() {
        new Caller(HOME).logIn(10, PASSWORD);
        venue.run(20);

        assertThat(logInBesideAGuesser().isAccepted()).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "F12: a port that has never seen the trader cannot tell it from the guesser",
            withExceptions = AssertionError.class)
    void norFromAnyOther() {
        assertThat(logInBesideAGuesser().isAccepted()).isTrue();
    }

    private Caller logInBesideAGuesser() {
        Caller owner = null;
        for (int guess = 0; guess < 800; guess++) {
            new Caller(HOME).logIn(10, "guess" + guess);
            owner = guess == 250 ? new Caller(HOME).logIn(10, PASSWORD) : owner;
            venue.run(10);
        }
        return owner;
    }

    @Test
    void anOperatorsQueryDoesNotWaitBehindThoseOfTraders() {
        IntStream.range(100, 164).forEach(id -> venue.openTrader(id, 0, 1));
        port = venue.listeners.get(venue.start(NodeRole.RISK, Risk::new).get(0));
        List<Caller> traders = IntStream.range(0, 1_024)
                .mapToObj(number -> new Caller(HOME).logIn(100 + number % 64, PASSWORD))
                .toList();
        Caller operator = new Caller(HOME).logIn(OPERATOR, PASSWORD);
        venue.run(200);
        traders.forEach(trader -> trader.ask(new ReferenceQueryEncoder()));
        venue.run(100);

        operator.ask(new ReferenceQueryEncoder());
        venue.run(30);

        assertThat(operator.messages).isPositive();
    }

    @Test
    void tradersWhoTakeEveryPlaceForQueriesLeaveRoomForAnOperator() {
        IntStream.range(100, 164).forEach(id -> venue.openTrader(id, 0, 1));
        port = venue.listeners.get(venue.start(NodeRole.RISK, Risk::new).get(0));
        List<Caller> traders = IntStream.range(0, 1_024)
                .mapToObj(number -> new Caller(HOME).logIn(100 + number % 64, PASSWORD))
                .toList();
        venue.run(200);

        Caller operator = new Caller(HOME).logIn(OPERATOR, PASSWORD);
        venue.run(20);
        Caller oneTooMany = new Caller(HOME).logIn(10, PASSWORD);
        venue.run(20);

        assertThat(traders).allMatch(Caller::isAccepted);
        assertThat(operator.isAccepted()).isTrue();
        assertThat(oneTooMany.isAccepted()).isFalse();
    }

    @Test
    void aFloodOfLoginsReachesTheReplicasAtABoundedRateAndDelaysAnotherLittle() {
        venue.replicas.forEach(replica -> replica.looks = 0);
        Caller trader = null;
        for (int step = 0; step < 300; step++) {
            for (int login = 0; login < 50; login++) {
                new Caller(ELSEWHERE).logIn(step * 50 + login, "guess");
            }
            trader = step == 180 ? new Caller(HOME).logIn(10, PASSWORD) : trader;
            venue.run(1);
        }
        assertThat(trader.isAccepted()).isTrue();
        assertThat(venue.replicas.stream().mapToInt(replica -> replica.looks).sum())
                .isBetween(2_000, 3_100);
    }

    @Test
    void oneAccountCannotTakeAllTheConnections() {
        List<Caller> greedy = Stream.generate(() -> new Caller(HOME).logIn(10, PASSWORD))
                .limit(40)
                .toList();
        Caller other = new Caller(HOME).logIn(11, PASSWORD);
        venue.run(30);
        assertThat(greedy).filteredOn(Caller::isAccepted).hasSize(32);
        assertThat(other.isAccepted()).isTrue();
    }

    @Test
    void resumesReachTheReplicasAtABoundedRateAndTakeTurns() {
        venue.churn(20_000, 2);
        IntStream.range(3, 1_000).forEach(venue::list);
        makeItHistory();
        List<Caller> greedy = Stream.generate(() -> new Caller(ELSEWHERE).logIn(10, PASSWORD))
                .limit(32)
                .toList();
        Caller trader = new Caller(HOME).logIn(11, PASSWORD);
        venue.run(30);
        for (int instrumentId = 3; instrumentId < 1_000; instrumentId++) {
            for (Caller caller : greedy) {
                caller.subscribe(instrumentId, 1);
            }
        }
        venue.run(100);
        long last = venue.core.lastNumber(Channel.FEED, 1);
        trader.subscribe(1, last - 99);
        venue.run(100);

        assertThat(trader.messages).isEqualTo(1 + 100);
        assertThat(venue.replicas.stream().mapToInt(replica -> replica.replays).sum())
                .isBetween(200, 400);
    }

    /** Otherwise the answers fill the links, until the replicas close them and everybody is disconnected. */
    @Test
    void onlySoMuchHistoryIsOnItsWayAtOnce() {
        venue.churn(60_000, 1);
        venue.run(10);
        venue.place(10, 1, Side.Buy, 9_000, 1);
        makeItHistory();
        List<Caller> greedy = Stream.generate(() -> new Caller(ELSEWHERE).logIn(10, PASSWORD))
                .limit(32)
                .toList();
        venue.replicas.forEach(replica -> replica.replaySteps = 15);
        venue.run(30);
        greedy.forEach(caller -> caller.subscribe(1, 1));

        long last = venue.core.lastNumber(Channel.FEED, 1);
        venue.runUntil("the whole feed", () -> greedy.stream().allMatch(caller -> caller.messages > last));
        assertThat(venue.replicas).allMatch(replica -> replica.mostMessagesAsked <= 32_768);
    }

    /** Otherwise a thread that is short of processor time spends it all on heartbeats, in cycles that grow ever longer. */
    @Test
    void heartbeatsThatAreAllOverdueAreSpreadOverCycles() {
        IntStream.range(100, 200).forEach(id -> venue.openTrader(id, 0, 1));
        List<Caller> audience = IntStream.range(0, 1_000)
                .mapToObj(number -> new Caller(HOME).logIn(100 + number % 100, PASSWORD))
                .toList();
        venue.run(150);
        venue.frontEnds.get(0).frozen = true;
        venue.run(400);
        venue.frontEnds.get(0).frozen = false;

        venue.run(2);
        assertThat(audience.stream().filter(caller -> caller.heartbeats > 0).count())
                .isLessThan(200);
        venue.run(50);
        assertThat(audience).allMatch(caller -> caller.heartbeats == 1);
    }

    /** The link carries 40 MB a second, which is far less than history may be read at. */
    @Test
    void readersOfHistoryHoldUpNeitherLiveOutputNorAnotherResume() {
        venue.churn(150_000, 1);
        venue.run(200);
        makeItHistory();
        List<Caller> greedy = Stream.generate(() -> new Caller(ELSEWHERE).logIn(10, PASSWORD))
                .limit(32)
                .toList();
        Caller trader = new Caller(HOME).logIn(11, PASSWORD);
        venue.run(30);
        venue.frontEnds.get(0).network.bytesPerStep = 40_000;
        trader.subscribe(2, venue.core.lastNumber(Channel.FEED, 2) + 1);
        greedy.forEach(caller -> caller.subscribe(1, 1));

        for (int order = 0; order < 12; order++) {
            int heard = trader.messages;
            venue.place(11, 2, Side.Buy, Listings.MID - 10, 1);
            venue.run(250);
            assertThat(trader.messages).isGreaterThan(heard);
        }
        assertThat(greedy).allMatch(caller -> caller.isOpen() && caller.messages > 10_000);

        int heard = trader.messages;
        trader.subscribe(1, 1);
        venue.run(400);
        assertThat(trader.messages).isGreaterThan(heard + 500);
    }

    @Test
    void aQueryAboutAnAccountDoesNotWaitBehindListings() {
        port = venue.listeners.get(venue.start(NodeRole.RISK, Risk::new).get(0));
        venue.openTrader(12, 0, 1_000);
        List<Caller> greedy = IntStream.range(0, 32)
                .mapToObj(count -> new Caller(ELSEWHERE).logIn(10 + count % 2, PASSWORD))
                .toList();
        Caller trader = new Caller(HOME).logIn(12, PASSWORD);
        venue.run(30);
        for (int round = 0; round < 10; round++) {
            greedy.forEach(caller -> caller.ask(new ReferenceQueryEncoder()));
        }
        venue.run(100);

        trader.ask(new AccountQueryEncoder());
        venue.run(10);
        assertThat(trader.messages).isPositive();
    }

    @Test
    void copiesThatNobodyWaitsForAnyMoreDelayNobody() {
        IntStream.range(3, 1_000).forEach(venue::list);
        for (int instrumentId = 3; instrumentId < 1_000; ) {
            List<Caller> fickle = Stream.generate(() -> new Caller(ELSEWHERE).logIn(10, PASSWORD))
                    .limit(30)
                    .toList();
            venue.run(10);
            for (Caller caller : fickle) {
                caller.subscribe(instrumentId, instrumentId++ % 2 == 0 ? BookView.Orders : BookView.Conflated, 0);
            }
            venue.run(2);
            fickle.forEach(Caller::close);
        }

        assertThat(millisForASnapshot()).isLessThan(50);
    }

    @Test
    void oneAccountsSnapshotsDelayAnothersLittle() {
        IntStream.range(3, 1_000).forEach(venue::list);
        for (int count = 0; count < 32; count++) {
            Caller greedy = new Caller(ELSEWHERE).logIn(10, PASSWORD);
            venue.run(10);
            IntStream.range(0, 997).forEach(step -> greedy.subscribe(3 + (step + greedy.number * 31) % 997, 0));
        }
        venue.run(100);

        assertThat(millisForASnapshot()).isLessThan(50);
    }

    private long millisForASnapshot() {
        Caller trader = new Caller(HOME).logIn(11, PASSWORD);
        venue.runUntil("the login", trader::isAccepted);
        long askedNanos = venue.nanoTime();
        trader.subscribe(1, 0);
        venue.runUntil("the snapshot", () -> trader.messages > 1);
        return (venue.nanoTime() - askedNanos) / 1_000_000;
    }

    /** Each snapshot is about 400 kB, and the budget for those that have been superseded is 1 MB. */
    @Test
    void slowReadersOfSnapshotsHoldOnlySoManyAndTheOldestMakesWay() {
        for (int order = 0; order < 10_000; order++) {
            venue.place(10, 1, Side.Buy, 9_000 - order % 100, 1);
        }
        List<Caller> slow = new ArrayList<>();
        for (int count = 0; count < 12; count++) {
            venue.place(10, 1, Side.Buy, 9_000, 1);
            Caller caller = new Caller(ELSEWHERE).logIn(10, PASSWORD);
            caller.readsSlowly = true;
            slow.add(caller);
            venue.run(20);
            caller.subscribe(1, 0);
            venue.run(1_200);
            slow.forEach(reader -> reader.write(HEARTBEAT));
        }
        assertThat(slow).allMatch(caller -> caller.isOpen() && caller.snapshotNumber > 0);
        assertThat(slow.stream().map(caller -> caller.snapshotNumber).distinct())
                .hasSize(3);

        for (int second = 0; second < 20; second++) {
            venue.run(1_000);
            slow.forEach(reader -> reader.write(HEARTBEAT));
        }
        Caller trader = new Caller(HOME).logIn(11, PASSWORD);
        venue.run(20);
        trader.subscribe(1, 0);
        venue.run(200);
        assertThat(trader.snapshotNumber).isEqualTo(venue.core.lastNumber(Channel.FEED, 1));
        assertThat(slow).filteredOn(caller -> !caller.isOpen()).containsExactly(slow.get(0));
    }

    @Test
    void slowReadersHoldOnlySoMuchHistoryAndLoseNoneOfIt() {
        IntStream.range(100, 110).forEach(id -> venue.openTrader(id, 0, 1));
        venue.churn(1_000, 1);
        makeItHistory();
        List<Caller> slow = IntStream.range(0, 300)
                .mapToObj(count -> new Caller(ELSEWHERE).logIn(100 + count % 10, PASSWORD))
                .toList();
        venue.run(100);
        venue.replicas.forEach(replica -> replica.replaySteps = 10);
        for (Caller caller : slow) {
            caller.subscribe(1, venue.core.lastNumber(Channel.FEED, 1) - 99);
            venue.runUntil("the answer", () -> caller.messages == 1);
            caller.unread = Integer.MAX_VALUE;
        }
        venue.run(100);
        venue.replicas.forEach(replica -> replica.replays = 0);

        slow.forEach(caller -> caller.unread = 0);
        venue.run(200);
        assertThat(slow).allMatch(caller -> caller.messages == 1 + 100);
        assertThat(venue.replicas.stream().mapToInt(replica -> replica.replays).sum())
                .as("read again, since only 256 are held")
                .isGreaterThanOrEqualTo(300 - 256);
    }

    private void makeItHistory() {
        venue.restartFrontEnds();
        port = venue.listeners.get(venue.frontEnds.get(0).address());
    }

    /** A client whose socket is only this object, and which reads at once. */
    private final class Caller implements Link {
        private final InetSocketAddress address;
        private Object attachment;
        private boolean open = true;
        private boolean paused;
        private boolean accepted;
        private int messages;
        private int heartbeats;
        private final int number = callers++;
        private long snapshotNumber;
        private long unread;

        /** It has room for one write every four seconds. */
        private boolean readsSlowly;

        private long fullUntilNanos;

        Caller(String host) {
            address = new InetSocketAddress(host, 1);
            port.onOpen(this);
        }

        Caller logIn(int sessionId, String password) {
            write(new LoginRequest(Integer.toString(sessionId), password, "", 0).encode());
            return this;
        }

        void subscribe(int instrumentId, long from) {
            subscribe(instrumentId, BookView.Orders, from);
        }

        void subscribe(int instrumentId, BookView view, long from) {
            UnsafeBuffer packet = new UnsafeBuffer(new byte[1 + Envelope.HEADER_BYTES + SubscribeEncoder.BLOCK_LENGTH]);
            packet.putByte(0, Soup.UNSEQUENCED_DATA);
            new SubscribeEncoder()
                    .wrapAndApplyHeader(packet, 1, new MessageHeaderEncoder())
                    .instrumentId((short) instrumentId)
                    .view(view)
                    .fromNumber(from);
            write(packet);
        }

        /** With every field 0. */
        void ask(MessageEncoderFlyweight query) {
            UnsafeBuffer packet = new UnsafeBuffer(new byte[1 + Envelope.HEADER_BYTES + query.sbeBlockLength()]);
            packet.putByte(0, Soup.UNSEQUENCED_DATA);
            new MessageHeaderEncoder()
                    .wrap(packet, 1)
                    .blockLength(query.sbeBlockLength())
                    .templateId(query.sbeTemplateId())
                    .schemaId(query.sbeSchemaId());
            write(packet);
        }

        int sendUntilStopped(DirectBuffer packet) {
            int sent = 0;
            for (; open && !paused && sent < 1_000_000; sent++) {
                write(packet);
            }
            return sent;
        }

        boolean isAccepted() {
            return accepted && open;
        }

        private void write(DirectBuffer packet) {
            port.onFrame(this, packet, 0, packet.capacity());
        }

        @Override
        public void send(DirectBuffer frame, int offset, int length) {
            accepted |= frame.getByte(offset) == Soup.LOGIN_ACCEPTED;
            heartbeats += frame.getByte(offset) == Soup.SERVER_HEARTBEAT ? 1 : 0;
            messages += frame.getByte(offset) == Soup.SEQUENCED_DATA ? 1 : 0;
            if (frame.getByte(offset) == Soup.SEQUENCED_DATA
                    && Envelope.templateId(frame, offset + 1) == SnapshotStartDecoder.TEMPLATE_ID) {
                snapshotNumber = new SnapshotStartDecoder()
                        .wrapAndApplyHeader(frame, offset + 1, new MessageHeaderDecoder())
                        .number();
            }
            if (readsSlowly && snapshotNumber > 0 && frame.getByte(offset) == Soup.SEQUENCED_DATA) {
                fullUntilNanos = venue.nanoTime() + 4_000_000_000L;
            }
        }

        @Override
        public void close() {
            if (open) {
                open = false;
                venue.beforeNextStep.add(() -> port.onClose(this, "closed by this side"));
            }
        }

        @Override
        public void flush() {}

        @Override
        public long queuedBytes() {
            return venue.nanoTime() < fullUntilNanos ? Integer.MAX_VALUE : unread;
        }

        @Override
        public void pauseReading(boolean pause) {
            paused = pause;
        }

        @Override
        public long unreadBytes() {
            return 0;
        }

        @Override
        public boolean isOpen() {
            return open;
        }

        @Override
        public InetSocketAddress remoteAddress() {
            return address;
        }

        @Override
        public void attach(Object attached) {
            attachment = attached;
        }

        @Override
        public Object attachment() {
            return attachment;
        }
    }
}
