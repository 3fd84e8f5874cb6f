package meridian.operator.keys;

import static meridian.operator.keys.KeyedVenue.STOLEN;
import static meridian.operator.venue.ExampleVenue.ALICE;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Random;
import meridian.client.OperatorClient;
import meridian.delivery.LoginClaim;
import meridian.delivery.LoginVerdict;
import meridian.delivery.Question;
import meridian.delivery.topics.BookRange;
import meridian.operator.venue.Venue;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.protocol.RecordKind;
import meridian.protocol.links.AttestationEncoder;
import meridian.protocol.sbe.DepositEncoder;
import meridian.protocol.sbe.FenceEncoder;
import meridian.protocol.sbe.LiquidateEncoder;
import meridian.protocol.sbe.NodeActionEncoder;
import meridian.protocol.sbe.NodeAliveEncoder;
import meridian.protocol.sbe.Side;
import meridian.stream.ingress.Batch;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What somebody can do who has taken over a front end, and has been shown no password, or one trader's. */
class StolenKeyTest extends Burglary {
    @Test
    void aFrontEndReachesNeitherTheStreamNorSnapshotsNorTheArchiveNorRaft() {
        for (InetSocketAddress port : List.of(
                venue.config("sequencer-1").peerAddress(),
                venue.config("sequencer-1").extraAddress(),
                venue.config("relay-1").peerAddress(),
                venue.config("matching-1").peerAddress(),
                venue.config("risk-1").peerAddress(),
                venue.config("risk-1").extraAddress())) {
            assertIsShut(STOLEN, port);
        }
    }

    @Test
    void otherNodesAreKeptToTheirOwnPortsToo() {
        assertIsShut("matching-1", venue.config("sequencer-1").extraAddress());
        assertIsShut("relay-1", venue.config("risk-1").peerAddress());
        assertIsShut("relay-1", venue.config("matching-1").serviceAddress(NodeRole.GATEWAY));
    }

    @Test
    void noNodeAttestsInAnothersName() {
        DirectBuffer attestation = linkMessage(
                new AttestationEncoder(),
                said -> said.witnessId(venue.config("matching-1").id()).sequence(1L << 40));
        try (Thief thief =
                new Thief(venue.config, "risk-1", venue.config("relay-1").peerAddress())) {
            thief.send(attestation, attestation.capacity());
            assertThat(thief.isHungUpOn()).isTrue();
        }
    }

    @Test
    void aFrontEndWritesOnlyWhatItsRolesNeedAndUnderItsOwnId() {
        int own = venue.config(STOLEN).id();
        int witness = venue.config("matching-1").id();
        DirectBuffer note = message(new NodeActionEncoder(), any -> {});
        assertThat(submit(STOLEN, own, batch -> service(batch, own, note))).isTrue();

        assertThat(submit(STOLEN, witness, batch -> service(batch, own, note))).isFalse();
        assertThat(submit(STOLEN, own, batch -> service(batch, witness, note))).isFalse();
        assertThat(submit(STOLEN, own, batch -> service(batch, own, message(new FenceEncoder(), any -> {}))))
                .isFalse();
        assertThat(submit(STOLEN, own, batch -> service(batch, own, message(new LiquidateEncoder(), any -> {}))))
                .isFalse();
        DirectBuffer smallHeap = message(
                new NodeAliveEncoder(),
                alive -> alive.oldestRules((short) 1).newestRules((short) 255).heapMegabytes(1));
        assertThat(submit(STOLEN, own, batch -> service(batch, own, smallHeap))).isFalse();
        assertThat(submit(STOLEN, own, batch -> batch.releaseHistoryBefore(2))).isFalse();
        assertThat(submit(STOLEN, own, batch -> batch.add(RecordKind.LOGOUT, ALICE, 1, 0, note, 0, 0)))
                .isFalse();
        assertThat(submit("relay-1", venue.config("relay-1").id(), batch -> login(batch, OPERATOR, 0, 0, 0)))
                .isFalse();
    }

    @Test
    void aLoginNeedsAReplicasTicketForThatSessionEpochAndFrontEnd() {
        LoginVerdict wrong = verdict(STOLEN, OPERATOR, "guess");
        LoginVerdict anothers = verdict("frontend-1", OPERATOR, venue.passwords.of(OPERATOR));
        LoginVerdict alices = verdict(STOLEN, ALICE, venue.passwords.of(ALICE));

        List<String> sequenced = sessionsRecordsAfter(batch -> {
            for (long ticket : new long[] {0, 1, wrong.ticket(), anothers.ticket(), alices.ticket()}) {
                login(batch, OPERATOR, anothers.epoch(), ticket, anothers.passwordMark());
            }
            login(batch, ALICE, alices.epoch(), alices.ticket(), alices.passwordMark());
            login(batch, ALICE, alices.epoch() + 1, alices.ticket(), alices.passwordMark());
        });

        assertThat(sequenced).containsExactly("LOGIN " + ALICE);
    }

    /** The second key is a copy of that of the very front end at which the operator has logged in. */
    @ParameterizedTest
    @ValueSource(strings = {STOLEN, "frontend-1"})
    void aSessionThatAnotherProcessHoldsCanBeNeitherUsedNorEnded(String keyOf) {
        try (OperatorClient operator = venue.as(OPERATOR).operator()) {
            int epoch = verdict("frontend-1", OPERATOR, venue.passwords.of(OPERATOR))
                    .epoch();

            for (int firstId : new int[] {1, 101}) { // No batch holds them all.
                List<String> sequenced = sessionsRecordsAfter(keyOf, batch -> {
                    for (int id = firstId; id < firstId + 100; id++) {
                        long orderId = id;
                        DirectBuffer deposit = message(
                                new DepositEncoder(),
                                request -> request.clientOrderId(orderId)
                                        .accountId(ALICE)
                                        .assetId((short) 1)
                                        .amount(9_000_000)
                                        .reference(orderId));
                        batch.add(RecordKind.REQUEST, OPERATOR, epoch, id, deposit, 0, deposit.capacity());
                    }
                    batch.add(
                            RecordKind.LOGOUT,
                            OPERATOR,
                            epoch,
                            Batch.ONLY_IF_HELD,
                            new UnsafeBuffer(new byte[0]),
                            0,
                            0);
                });

                assertThat(sequenced).isEmpty();
            }
            Venue.outcome(operator.blockAccount(ALICE, false));
        }
    }

    @Test
    void aFrontEndReadsOnlyTheResponsesOfSessionsThatLoggedInThroughIt() {
        InetSocketAddress gateway = venue.config("matching-1").serviceAddress(NodeRole.GATEWAY);
        UnsafeBuffer replay = new UnsafeBuffer(new byte[16]);
        replay.putInt(0, OPERATOR);
        replay.putInt(4, 10);
        replay.putLong(8, 1);
        int secret = venue.node("frontend-1").startSecret();
        for (String frontEnd : List.of("frontend-1", STOLEN)) {
            try (Thief thief = new Thief(venue.config, frontEnd, gateway)) {
                send(thief, HELLO, venue.config(frontEnd).id(), secret, 0, new UnsafeBuffer(new byte[0]));
                send(thief, QUESTION, 1, Question.REPLAY, replay);
                assertThat(awaitAnswer(thief, 1).capacity() > FRAME_BODY + Long.BYTES)
                        .isEqualTo(!frontEnd.equals(STOLEN));
            }
        }
        try (Thief thief = new Thief(venue.config, STOLEN, gateway)) {
            send(thief, HELLO, venue.config("frontend-1").id(), 0, new UnsafeBuffer(new byte[0]));
            assertThat(thief.nextFrame()).isNull();
        }
    }

    @Test
    void senselessQuestionsEndNoReplica() {
        Random random = new Random(1);
        int[] edges = {0, 0, 0, 1, 1, 2, 3, ALICE, -1, 1 << 16, Integer.MAX_VALUE, Integer.MIN_VALUE};
        int[] topics = {Question.REPLAY, Question.LOGIN, Question.FIRST_OWN_TOPIC, Question.FIRST_OWN_TOPIC + 1};
        for (NodeConfig replica : venue.config.replicas()) {
            for (NodeRole role : replica.servedRoles()) {
                for (int link = 0; link < 16; link++) {
                    try (Thief thief = greet(STOLEN, replica.serviceAddress(role))) {
                        for (int id = 1; id <= 50; id++) {
                            // Too short a body ends the link, so only the last may be one.
                            UnsafeBuffer body = new UnsafeBuffer(new byte[id == 50 ? random.nextInt(16) : 32]);
                            for (int at = 0; at + Integer.BYTES <= body.capacity(); at += Integer.BYTES) {
                                body.putInt(at, edges[random.nextInt(edges.length)]);
                            }
                            send(thief, QUESTION, id, topics[link % topics.length], body);
                        }
                        send(thief, QUESTION, 51, Question.LOGIN, new LoginClaim(ALICE, "guess").encode());
                        awaitAnswer(thief, 51);
                    }
                }
            }
        }
        assertThat(venue.as(ALICE).book(1).complete()).isTrue();
    }

    /** The test above may miss these, since a replica drops the questions of a link that it has hung up on. */
    @Test
    void norDoWildPricesOrNumbers() {
        long[] wild = {Long.MIN_VALUE, -1, 0, 1, 1_000_000_000_000L, 1L << 42, 1L << 56, Long.MAX_VALUE};
        NodeConfig replica = venue.config("matching-1");
        for (long number : wild) {
            for (Side side : List.of(Side.Buy, Side.Sell)) {
                ask(
                        replica.serviceAddress(NodeRole.MARKETDATA),
                        BookRange.TOPIC,
                        new BookRange(1, side, number, 0, true).encode());
                for (int book : new int[] {1, 1_000}) { // The second is not listed.
                    ask(
                            replica.serviceAddress(NodeRole.MARKETDATA),
                            BookRange.TOPIC,
                            new BookRange(book, side, 1, number, true).encode());
                }
            }
            for (int limit : new int[] {Integer.MIN_VALUE, 0, Integer.MAX_VALUE}) {
                UnsafeBuffer replay = new UnsafeBuffer(new byte[16]);
                replay.putInt(0, 1);
                replay.putInt(4, limit);
                replay.putLong(8, number);
                ask(replica.serviceAddress(NodeRole.MARKETDATA), Question.REPLAY, replay);
            }
        }
    }
}
