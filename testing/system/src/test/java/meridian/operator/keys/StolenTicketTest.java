package meridian.operator.keys;

import static meridian.operator.keys.KeyedVenue.STOLEN;
import static meridian.operator.venue.ExampleVenue.ALICE;
import static meridian.operator.venue.ExampleVenue.BOB;
import static meridian.operator.venue.ExampleVenue.CLEARING;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import meridian.client.OperatorClient;
import meridian.client.Order;
import meridian.client.TraderClient;
import meridian.client.dropcopy.DropCopyClient;
import meridian.delivery.LoginClaim;
import meridian.delivery.LoginVerdict;
import meridian.delivery.Question;
import meridian.operator.venue.Venue;
import meridian.platform.Clock;
import meridian.platform.LoginTickets;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.net.ClusterTls;
import meridian.platform.net.NettyNetwork;
import meridian.platform.net.Network;
import meridian.protocol.Channel;
import meridian.protocol.Credential;
import meridian.protocol.DeskAddress;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.links.AnswerDecoder;
import meridian.protocol.sbe.LoggedInDecoder;
import meridian.protocol.sbe.LoginEncoder;
import meridian.protocol.sbe.OpenAccountEncoder;
import meridian.protocol.sbe.ReserveClearingNumberEncoder;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.Side;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** What a front end that has been taken over can make of a password that it was shown, and how it can get one. */
class StolenTicketTest extends Burglary {
    @Test
    void aTicketThatIsHeldBackIsWorthNothingOnceThePasswordIsChanged() {
        int session = 500;
        int account = 501;
        LoginVerdict held = openOperator(session);
        venue.as(OPERATOR).request(operator -> operator.changeCredential(session, Credential.of("new")));
        long newMark = verdict(STOLEN, session, "new").passwordMark();
        DirectBuffer open = message(
                new OpenAccountEncoder(),
                request -> request.clientOrderId(1).accountId(account).maxOpenOrders(1));

        List<String> sequenced =
                sessionsRecordsAfter(batch -> login(batch, session, held.epoch(), held.ticket(), newMark));
        assertThat(sequenced).isEmpty();
        sequenced = sessionsRecordsAfter(batch -> {
            login(batch, session, held.epoch(), held.ticket(), held.passwordMark());
            batch.add(RecordKind.REQUEST, session, held.epoch() + 1, 1, open, 0, open.capacity());
        });

        assertThat(sequenced).containsExactly("LOGIN " + session, "REQUEST " + session);
        // This is rejected if the thief has opened the account.
        venue.passwords.put(session, "new");
        venue.as(session).request(operator -> operator.openAccount(account, CLEARING, 1, 0));
    }

    @Test
    void aLoginThatTheCoreCannotReadDoesNotLockTheOwnerOut() {
        int session = 510;
        int own = venue.config(STOLEN).id();
        LoginVerdict shown = openOperator(session);

        for (int headerField = 0; headerField < 3; headerField++) {
            UnsafeBuffer login = new UnsafeBuffer(loginAt(own, own, shown.passwordMark()));
            login.putShort(headerField * Short.BYTES, (short) 9);
            submitLogin(session, shown, login);
        }
        submitLogin(session, shown, new UnsafeBuffer(new byte[0]));

        venue.as(session).request(operator -> operator.blockAccount(BOB, false));
    }

    @Test
    void aLoginNamesTheFrontEndThatWroteIt() {
        int session = 520;
        int own = venue.config(STOLEN).id();
        int other = venue.config("frontend-1").id();
        LoginVerdict shown = openOperator(session);

        assertThat(submitLogin(session, shown, loginAt(other, other, shown.passwordMark())))
                .isFalse();
        assertThat(submitLogin(session, shown, loginAt(own, other, shown.passwordMark())))
                .isFalse();
        assertThat(submitLogin(session, shown, message(new LoginEncoder(), any -> {})))
                .isFalse();
        assertThat(submitLogin(session, shown, loginAt(own, own, shown.passwordMark())))
                .isTrue();
    }

    @Test
    void wildArchiveReadsEndNoReplica() {
        long[] wild = {Long.MIN_VALUE, -1, 0, 1, 1L << 42, Long.MAX_VALUE};
        int[] keys = {Integer.MIN_VALUE, -1, 0, 1, CLEARING, 999_999, Integer.MAX_VALUE};
        for (NodeConfig replica : venue.config.replicas()) {
            for (NodeRole role : replica.servedRoles()) {
                try (Thief thief = greet(STOLEN, replica.serviceAddress(role))) {
                    long id = 0;
                    for (int key : keys) {
                        for (long from : wild) {
                            send(thief, QUESTION, ++id, Question.REPLAY, replay(key, from));
                        }
                    }
                    send(thief, QUESTION, ++id, Question.LOGIN, new LoginClaim(ALICE, "guess").encode());
                    assertThat(awaitAnswer(thief, id)).isNotNull();
                }
            }
        }
    }

    @Test
    void aClearingFrontEndReadsOnlyTheFirmsThatLoggedOnThroughIt() {
        reserve("frontend-1", CLEARING, firmsTicket("frontend-1", CLEARING));
        long after = venue.as(OPERATOR).request(operator -> operator.blockAccount(BOB, false));

        try (Thief thief = greet(STOLEN, venue.config("matching-1").serviceAddress(NodeRole.DROPCOPY))) {
            send(thief, QUESTION, 1, after, Question.REPLAY, replay(CLEARING, 1));
            assertThat(awaitAnswer(thief, 1).capacity()).isEqualTo(FRAME_BODY + Long.BYTES);
        }
    }

    @Test
    void aReplicaDoesNotAnswerGuessesWithoutEnd() {
        int guesses = 2_000;
        try (Thief thief = greet(STOLEN, venue.config("matching-1").serviceAddress(NodeRole.GATEWAY))) {
            for (int id = 1; id <= guesses; id++) {
                send(thief, QUESTION, id, Question.LOGIN, new LoginClaim(BOB, "guess" + id).encode());
            }
            assertThat(awaitAnswer(thief, guesses)).isNull();
        }
    }

    @Test
    void aFirmsReportsGoOnlyOnALinkThatHasShownItsPresentPassword() {
        int firm = 530;
        int account = 531;
        venue.passwords.put(account, "trader");
        try (OperatorClient operator = venue.as(OPERATOR).operator()) {
            Venue.outcome(operator.openSession(firm, SessionKind.Clearing, 0, false, 0, 1, Credential.of("old")));
            Venue.outcome(operator.openAccount(account, firm, 10, 0));
            Venue.outcome(
                    operator.openSession(account, SessionKind.Trader, account, false, 0, 1, Credential.of("trader")));
            Venue.outcome(operator.deposit(account, 1, 100_000_000_000L, account));
        }
        try (Thief thief = greet(STOLEN, venue.config("matching-1").serviceAddress(NodeRole.DROPCOPY))) {
            assertThat(hearsOfAFill(thief, account, firm, "guess")).containsExactly(false, false);
            assertThat(hearsOfAFill(thief, account, firm, "old")).containsExactly(true, true);
            venue.as(OPERATOR).request(operator -> operator.changeCredential(firm, Credential.of("new")));
            assertThat(hearsOfAFill(thief, account, firm, "old")).containsExactly(false, false);
        }
    }

    /** Tries the password, has the account trade, and returns whether the firm's stream then comes live, and in a replay. */
    private static List<Boolean> hearsOfAFill(Thief thief, int account, int firm, String password) {
        long before = venue.as(OPERATOR).request(operator -> operator.blockAccount(BOB, false));
        send(thief, QUESTION, 1, before, Question.LOGIN, new LoginClaim(firm, password).encode());
        awaitAnswer(thief, 1);
        try (TraderClient seller = venue.as(BOB).trader(response -> {});
                TraderClient buyer = venue.as(account).trader(response -> {})) {
            Venue.outcome(seller.place(Order.limit(1, Side.Sell, 60_000_00, 100_000)));
            long after = Venue.outcome(buyer.place(Order.limit(1, Side.Buy, 60_000_00, 100_000)))
                    .sequence();
            send(thief, QUESTION, 2, after, Question.REPLAY, replay(firm, 1));
        }
        boolean live = false;
        DirectBuffer frame;
        while (templateOf(frame = thief.nextFrame()) != AnswerDecoder.TEMPLATE_ID) {
            for (int at = OUTPUT_BODY; at < frame.capacity() - CHECKSUM_BYTES; at += 16 + frame.getInt(at)) {
                live |= frame.getInt(at + 4) != Channel.ACCESS_KEY;
            }
        }
        return List.of(live, frame.capacity() - CHECKSUM_BYTES > FRAME_BODY + Long.BYTES);
    }

    /** The other links of a key wait in the same line. Only the least time is checked, which a slow machine cannot spoil. */
    @Test
    void moreLinksBringNoMoreGuesses() {
        List<Thief> links = Stream.generate(
                        () -> greet(STOLEN, venue.config("risk-1").serviceAddress(NodeRole.RISK)))
                .limit(4)
                .toList();
        long startNanos = System.nanoTime();
        for (int id = 1; id <= 40; id++) {
            for (Thief link : links) {
                send(link, QUESTION, id, Question.LOGIN, new LoginClaim(ALICE, "guess" + id).encode());
            }
        }
        links.forEach(link -> assertThat(awaitAnswer(link, 40)).isNotNull());

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(1));
        links.forEach(Thief::close);
    }

    @Test
    void aCopyOfAKeyReadsNoResponsesOfSessionsThatLoggedInAtTheOriginal() {
        long after = venue.as(OPERATOR).request(operator -> operator.blockAccount(BOB, false));
        try (Thief thief = greet("frontend-1", venue.config("matching-1").serviceAddress(NodeRole.GATEWAY))) {
            send(thief, QUESTION, 1, after, Question.REPLAY, replay(OPERATOR, 1));
            assertThat(awaitAnswer(thief, 1).capacity()).isEqualTo(FRAME_BODY + Long.BYTES);
            send(thief, QUESTION, 2, after, Question.REPLAY, replay(Channel.ACCESS_KEY, 0));
            assertThat(awaitAnswer(thief, 2).capacity()).isEqualTo(FRAME_BODY + Long.BYTES);
        }
    }

    /** It tries the original's incarnation, which is in every token, as the secret. */
    @Test
    void norDoesItHearThemLive() {
        int own = venue.config("frontend-1").id();
        int incarnation = (Integer) venue.node("frontend-1").admin().status().get("incarnation");
        for (int desk = 0; desk < 4; desk++) {
            try (Thief thief = greetAs("frontend-1", DeskAddress.of(own, desk), incarnation | Integer.MIN_VALUE)) {
                thief.nextFrame();
                long after = 0;
                for (int login = 0; login < 4; login++) {
                    after = venue.as(OPERATOR).request(operator -> operator.blockAccount(BOB, false));
                }
                send(thief, QUESTION, 1, after, Question.REPLAY, replay(OPERATOR, 1));
                for (DirectBuffer frame; templateOf(frame = thief.nextFrame()) != AnswerDecoder.TEMPLATE_ID; ) {
                    for (int at = OUTPUT_BODY; at < frame.capacity() - CHECKSUM_BYTES; at += 16 + frame.getInt(at)) {
                        assertThat(Envelope.templateId(frame, at + 16)).isEqualTo(LoggedInDecoder.TEMPLATE_ID);
                    }
                }
            }
        }
    }

    private static Thief greetAs(String keyOf, int desk, int startSecret) {
        Thief thief = new Thief(venue.config, keyOf, venue.config("matching-1").serviceAddress(NodeRole.GATEWAY));
        send(thief, HELLO, desk, startSecret, 0, new UnsafeBuffer(new byte[0]));
        return thief;
    }

    @Test
    void aClearingFrontEndUsesUpOnlyTheNumbersOfFirmsThatLoggedOnThroughIt() {
        int firm = 540;
        int other = 541;
        for (int session : new int[] {firm, other}) {
            venue.passwords.put(session, "secret");
            venue.as(OPERATOR)
                    .request(operator -> operator.openSession(
                            session, SessionKind.Clearing, 0, false, 0, 1, Credential.of("secret")));
        }

        reserve(STOLEN, firm, LoginTickets.NONE);
        reserve(STOLEN, firm, firmsTicket(STOLEN, other));
        reserve(STOLEN, firm, firmsTicket("frontend-1", firm));

        assertThat(numberOfLogonAnswer(firm)).isOne();
    }

    private static long numberOfLogonAnswer(int firm) {
        try (Network network = new NettyNetwork(ClusterTls.forClient(venue.config))) {
            DropCopyClient client = new DropCopyClient(
                    network,
                    Clock.SYSTEM,
                    List.of(venue.config("frontend-1").serviceAddress(NodeRole.CLEARING)),
                    firm,
                    venue.passwords.of(firm),
                    1,
                    (number, fill, offset, length) -> {});
            while (client.nextNumber() == 1 && !Thread.currentThread().isInterrupted()) {
                network.poll(1_000_000);
                client.doWork(Clock.SYSTEM.nanoTime());
            }
            return client.nextNumber() - 1;
        }
    }

    private static long firmsTicket(String keyOf, int firm) {
        long sequenced = (Long) venue.node("sequencer-1").admin().status().get("sequence");
        try (Thief thief = greet(keyOf, venue.config("matching-1").serviceAddress(NodeRole.DROPCOPY))) {
            send(
                    thief,
                    QUESTION,
                    1,
                    sequenced,
                    Question.LOGIN,
                    new LoginClaim(firm, venue.passwords.of(firm)).encode());
            return LoginVerdict.decode(awaitAnswer(thief, 1), FRAME_BODY).ticket();
        }
    }

    private static void reserve(String keyOf, int firm, long ticket) {
        int node = venue.config(keyOf).id();
        DirectBuffer reserve = message(
                new ReserveClearingNumberEncoder(),
                number -> number.sessionId(firm).token(1));
        assertThat(submit(
                        keyOf,
                        node,
                        batch -> batch.add(RecordKind.SERVICE, node, 0, ticket, reserve, 0, reserve.capacity())))
                .isTrue();
    }

    /** Returns what the stolen front end is told when the new operator's password is shown to it. */
    private static LoginVerdict openOperator(int session) {
        venue.passwords.put(session, "old");
        venue.as(OPERATOR)
                .request(operator ->
                        operator.openSession(session, SessionKind.Operator, 0, false, 0, 1, Credential.of("old")));
        return verdict(STOLEN, session, "old");
    }

    private static boolean submitLogin(int session, LoginVerdict shown, DirectBuffer login) {
        return submit(
                STOLEN,
                venue.config(STOLEN).id(),
                batch -> batch.add(
                        RecordKind.LOGIN, session, shown.epoch(), shown.ticket(), login, 0, login.capacity()));
    }

    private static DirectBuffer replay(int key, long from) {
        UnsafeBuffer replay = new UnsafeBuffer(new byte[16]);
        replay.putInt(0, key);
        replay.putInt(4, 10);
        replay.putLong(8, from);
        return replay;
    }
}
