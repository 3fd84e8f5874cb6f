package meridian.harness.feeds;

import static meridian.harness.feeds.Listings.OPERATOR;
import static meridian.harness.feeds.Listings.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import meridian.delivery.LoginClaim;
import meridian.delivery.Question;
import meridian.delivery.ReplicaPair;
import meridian.delivery.topics.BookRange;
import meridian.delivery.topics.Query;
import meridian.marketdata.MarketData;
import meridian.platform.NodeRole;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.QueryRefusedDecoder;
import meridian.protocol.sbe.ReferenceQueryEncoder;
import meridian.protocol.sbe.RefusalReason;
import meridian.protocol.sbe.Side;
import meridian.protocol.soup.LoginRequest;
import meridian.protocol.soup.Soup;
import meridian.risk.Risk;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What front ends and replicas make of questions that only a later release knows. They meet those in every roll. */
class LaterReleaseTest {
    private static final int LATER_TOPIC = 99;
    private static final int LATER_QUERY = 900;
    private static final int QUERY_ID = 77;
    private static final int PACKET_HEADER_BYTES = 3;

    private final ScriptedVenue venue = new ScriptedVenue(1);

    @AfterEach
    void close() {
        venue.close();
    }

    @Test
    void aReplicaDoesNotTakeAnUnknownTopicForOneOfItsOwn() {
        venue.start(NodeRole.MARKETDATA, MarketData::new);
        ReplicaPair replicas = venue.frontEnds.get(0).replicas();
        List<Integer> answered = new ArrayList<>();

        DirectBuffer likeARange = new BookRange(1, Side.Buy, 0, 0, true).encode();
        for (int topic : List.of(LATER_TOPIC, BookRange.TOPIC, Question.LAG)) {
            replicas.ask(topic, likeARange, (answer, offset, length) -> answered.add(topic));
        }
        venue.run(1_000);

        assertThat(answered).containsExactlyInAnyOrder(BookRange.TOPIC, Question.LAG);
    }

    @Test
    void aRiskReplicaRefusesAnUnknownQuery() {
        venue.start(NodeRole.RISK, Risk::new);
        ByteBuffer packets = ByteBuffer.allocate(4_096);

        Query query = new Query(LATER_QUERY, QUERY_ID, 0, true, new LoginClaim(OPERATOR, PASSWORD));
        venue.frontEnds
                .get(0)
                .replicas()
                .ask(Query.TOPIC, query.encode(), (answer, offset, length) -> answer.getBytes(offset, packets, length));
        venue.runUntil("the answer", () -> packets.position() > 0);

        assertThat(refusalIn(packets)).isEqualTo(RefusalReason.UnknownQuery);
    }

    @Test
    void soDoesAFrontEnd() throws IOException {
        InetSocketAddress port = venue.start(NodeRole.RISK, Risk::new).get(0);
        UnsafeBuffer query = new UnsafeBuffer(new byte[1 + Envelope.HEADER_BYTES + ReferenceQueryEncoder.BLOCK_LENGTH]);
        query.putByte(0, Soup.UNSEQUENCED_DATA);
        MessageHeaderEncoder header = new MessageHeaderEncoder();
        new ReferenceQueryEncoder().wrapAndApplyHeader(query, 1, header).queryId(QUERY_ID);
        header.templateId(LATER_QUERY);
        ByteBuffer packets = ByteBuffer.allocate(4_096);

        try (SocketChannel socket = SocketChannel.open(port)) {
            socket.configureBlocking(false);
            send(socket, new LoginRequest(Integer.toString(OPERATOR), PASSWORD, "", 0).encode());
            venue.runUntil("the login", () -> read(socket, packets) > 0);
            send(socket, query);
            venue.runUntil("an answer or the end", () -> read(socket, packets) < 0 || refusalIn(packets) != null);
        }

        assertThat(refusalIn(packets)).isEqualTo(RefusalReason.UnknownQuery);
    }

    private static void send(SocketChannel socket, DirectBuffer packet) throws IOException {
        ByteBuffer framed = ByteBuffer.allocate(Short.BYTES + packet.capacity()).putShort((short) packet.capacity());
        packet.getBytes(0, framed, packet.capacity());
        socket.write(framed.flip());
    }

    private static int read(SocketChannel socket, ByteBuffer into) {
        try {
            return socket.read(into);
        } catch (IOException closed) {
            return -1;
        }
    }

    /** Null if the packets hold none. */
    private static RefusalReason refusalIn(ByteBuffer packets) {
        UnsafeBuffer bytes = new UnsafeBuffer(packets);
        for (int at = 0; at < packets.position(); at += Short.BYTES + packets.getShort(at)) {
            int message = at + PACKET_HEADER_BYTES;
            if (packets.get(message - 1) == Soup.SEQUENCED_DATA
                    && Envelope.templateId(bytes, message) == QueryRefusedDecoder.TEMPLATE_ID) {
                QueryRefusedDecoder refusal =
                        new QueryRefusedDecoder().wrapAndApplyHeader(bytes, message, new MessageHeaderDecoder());
                assertThat(refusal.queryId()).isEqualTo(QUERY_ID);
                return refusal.reason();
            }
        }
        return null;
    }
}
