package meridian.operator.keys;

import static meridian.operator.keys.KeyedVenue.STOLEN;
import static meridian.operator.venue.ExampleVenue.ALICE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import meridian.delivery.LoginClaim;
import meridian.delivery.LoginVerdict;
import meridian.delivery.Question;
import meridian.operator.cluster.Cluster;
import meridian.operator.history.Past;
import meridian.operator.venue.Passwords;
import meridian.platform.NodeRole;
import meridian.platform.net.LinkMessages;
import meridian.protocol.DeskAddress;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.links.AnswerDecoder;
import meridian.protocol.links.AudienceEncoder;
import meridian.protocol.links.IntakeStatusDecoder;
import meridian.protocol.links.OpenReignEncoder;
import meridian.protocol.links.OutputDecoder;
import meridian.protocol.links.QuestionEncoder;
import meridian.protocol.links.SubmitEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.NodeActionEncoder;
import meridian.protocol.sbe.ProvenLoginEncoder;
import meridian.stream.ingress.Batch;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A venue with keys, and what a thief can send to it with one of them. */
@Timeout(120)
abstract class Burglary {
    static final int OPERATOR = Passwords.FIRST_OPERATOR;
    static final int FRAME_BODY = LinkMessages.HEADER_BYTES + AnswerDecoder.BLOCK_LENGTH;
    static final int OUTPUT_BODY = LinkMessages.HEADER_BYTES + OutputDecoder.BLOCK_LENGTH;
    static final int CHECKSUM_BYTES = Integer.BYTES;
    static final int HELLO = AudienceEncoder.TEMPLATE_ID;
    static final int QUESTION = QuestionEncoder.TEMPLATE_ID;

    static KeyedVenue venue;
    static long batches;

    @BeforeAll
    static void open(@TempDir Path directory) throws IOException {
        venue = new KeyedVenue(directory);
    }

    @AfterEach
    void theVenueIsUnharmed() {
        venue.as(OPERATOR).request(operator -> operator.blockAccount(ALICE, false));
        venue.assertNobodyHaltedOrWasFenced();
    }

    @AfterAll
    static void close() {
        venue.close();
    }

    static void ask(InetSocketAddress port, int topic, DirectBuffer body) {
        try (Thief thief = greet(STOLEN, port)) {
            send(thief, QUESTION, 1, topic, body);
            awaitAnswer(thief, 1);
        }
    }

    static void assertIsShut(String keyOf, InetSocketAddress port) {
        try (Thief thief = new Thief(venue.config, keyOf, port)) {
            assertThat(thief.isHungUpOn()).as(keyOf + " at " + port).isTrue();
            assertThat(thief.nextFrame()).isNull();
        }
    }

    static List<String> sessionsRecordsAfter(Consumer<Batch> inputs) {
        return sessionsRecordsAfter(STOLEN, inputs);
    }

    /** What a batch under this front end's key adds to the sequence, up to a note that it ends with. */
    static List<String> sessionsRecordsAfter(String keyOf, Consumer<Batch> inputs) {
        int own = venue.config(keyOf).id();
        DirectBuffer note = message(new NodeActionEncoder(), any -> {});
        List<String> records = new ArrayList<>();
        try (Past past = new Past(new Cluster(venue.config))) {
            long from = (Long) venue.node("sequencer-1").admin().status().get("sequence") + 1;
            assertThat(submit(keyOf, own, batch -> {
                        service(batch, own, note);
                        inputs.accept(batch);
                        service(batch, own, note);
                    }))
                    .isTrue();
            int[] notes = {0};
            past.readWhile(
                    from,
                    Long.MAX_VALUE,
                    () -> notes[0] < 2,
                    (sequence, time, kind, writer, payload, offset, length) -> {
                        if (kind == RecordKind.SERVICE
                                && writer == own
                                && Envelope.templateId(payload, offset) == NodeActionEncoder.TEMPLATE_ID) {
                            notes[0]++;
                        } else if (notes[0] == 1) {
                            records.add(kind + " " + writer);
                        }
                    });
        }
        return records;
    }

    /** Returns whether the leader committed the batch, or else hung up. */
    static boolean submit(String keyOf, long claimedNodeId, Consumer<Batch> inputs) {
        Batch batch = new Batch();
        batch.begin(claimedNodeId << 54 | ++batches, 1);
        inputs.accept(batch);
        try (Thief thief =
                new Thief(venue.config, keyOf, venue.config("sequencer-1").serviceAddress())) {
            for (DirectBuffer frame : submission(thief.nextFrame(), batch)) {
                thief.send(frame, frame.capacity());
            }
            for (DirectBuffer status; (status = thief.nextFrame()) != null; ) {
                if (commitsFirstBatch(status)) {
                    return true;
                }
            }
            return false;
        }
    }

    /** Opens the reign of this status, and submits the batch. */
    static List<DirectBuffer> submission(DirectBuffer status, Batch batch) {
        long reign = read(status).as(new IntakeStatusDecoder()).reign();
        UnsafeBuffer submit = new UnsafeBuffer(new byte[Batch.IN_FRAME + batch.length()]);
        new LinkMessages().begin(new SubmitEncoder(), submit, 0);
        submit.putBytes(Batch.IN_FRAME, batch.bytes(), 0, batch.length());
        return List.of(linkMessage(new OpenReignEncoder(), open -> open.reign(reign)), submit);
    }

    static boolean commitsFirstBatch(DirectBuffer status) {
        return read(status).as(new IntakeStatusDecoder()).committedBatch() == 1;
    }

    static int templateOf(DirectBuffer frame) {
        return new LinkMessages().read(frame, 0, frame.capacity());
    }

    private static LinkMessages read(DirectBuffer frame) {
        LinkMessages messages = new LinkMessages();
        messages.read(frame, 0, frame.capacity());
        return messages;
    }

    static <E extends MessageEncoderFlyweight> DirectBuffer linkMessage(E encoder, Consumer<E> fields) {
        UnsafeBuffer bytes = new UnsafeBuffer(new byte[LinkMessages.HEADER_BYTES + encoder.sbeBlockLength()]);
        fields.accept(new LinkMessages().begin(encoder, bytes, 0));
        return bytes;
    }

    static void service(Batch batch, int writerId, DirectBuffer message) {
        batch.add(RecordKind.SERVICE, writerId, 0, 0, message, 0, message.capacity());
    }

    static void login(Batch batch, int sessionId, int replacedEpoch, long ticket, long mark) {
        int own = venue.config(STOLEN).id();
        DirectBuffer login = loginAt(own, own, mark);
        batch.add(RecordKind.LOGIN, sessionId, replacedEpoch, ticket, login, 0, login.capacity());
    }

    static DirectBuffer loginAt(int desk, int deskInToken, long mark) {
        return message(
                new ProvenLoginEncoder(),
                login -> login.gatewayId((short) desk)
                        .token(DeskAddress.token(0, deskInToken, 1))
                        .passwordMark(mark));
    }

    static <E extends MessageEncoderFlyweight> DirectBuffer message(E encoder, Consumer<E> fields) {
        UnsafeBuffer bytes = new UnsafeBuffer(new byte[Envelope.HEADER_BYTES + encoder.sbeBlockLength()]);
        fields.accept(Envelope.begin(encoder, new MessageHeaderEncoder(), bytes, 0));
        return bytes;
    }

    static LoginVerdict verdict(String keyOf, int sessionId, String password) {
        long sequenced = (Long) venue.node("sequencer-1").admin().status().get("sequence");
        try (Thief thief = greet(keyOf, venue.config("matching-1").serviceAddress(NodeRole.GATEWAY))) {
            send(thief, QUESTION, 1, sequenced, Question.LOGIN, new LoginClaim(sessionId, password).encode());
            return LoginVerdict.decode(awaitAnswer(thief, 1), FRAME_BODY);
        }
    }

    static Thief greet(String keyOf, InetSocketAddress port) {
        Thief thief = new Thief(venue.config, keyOf, port);
        send(thief, HELLO, venue.config(keyOf).id(), 0, new UnsafeBuffer(new byte[0]));
        return thief;
    }

    /** Without its checksum. Null if the replica hangs up first. */
    static DirectBuffer awaitAnswer(Thief thief, long id) {
        DirectBuffer frame;
        do {
            frame = thief.nextFrame();
        } while (frame != null
                && (templateOf(frame) != AnswerDecoder.TEMPLATE_ID
                        || read(frame).as(new AnswerDecoder()).questionId() != id));
        return frame == null ? null : new UnsafeBuffer(frame, 0, frame.capacity() - CHECKSUM_BYTES);
    }

    /** As {@code meridian.delivery.Frame} lays it out. */
    static void send(Thief thief, int kind, long first, int topic, DirectBuffer body) {
        send(thief, kind, first, 0, topic, body);
    }

    static void send(Thief thief, int kind, long first, long leastSequence, int topic, DirectBuffer body) {
        DirectBuffer frame = frame(kind, first, leastSequence, topic, body);
        thief.send(frame, frame.capacity());
    }

    static DirectBuffer frame(int kind, long first, long leastSequence, int topic, DirectBuffer body) {
        DirectBuffer head = kind == HELLO
                ? linkMessage(
                        new AudienceEncoder(),
                        hello -> hello.audience((int) first).startSecret((int) leastSequence))
                : linkMessage(
                        new QuestionEncoder(),
                        question -> question.questionId(first)
                                .leastSequence(leastSequence)
                                .topic(topic));
        int length = head.capacity() + body.capacity();
        UnsafeBuffer frame = new UnsafeBuffer(new byte[length + Integer.BYTES]);
        frame.putBytes(0, head, 0, head.capacity());
        frame.putBytes(head.capacity(), body, 0, body.capacity());
        CRC32C crc = new CRC32C();
        crc.update(frame.byteArray(), 0, length);
        frame.putInt(length, (int) crc.getValue());
        return frame;
    }
}
