package meridian.sequencer.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.stream.IntStream;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.LinkMessages;
import meridian.platform.node.LiveNode;
import meridian.protocol.DeskAddress;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.links.PresentDecoder;
import meridian.protocol.links.PresentEncoder;
import meridian.protocol.links.SubmitEncoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.MoveWitnessesDecoder;
import meridian.protocol.sbe.MoveWitnessesEncoder;
import meridian.protocol.sbe.ProvenLoginEncoder;
import meridian.stream.ingress.Batch;
import meridian.stream.ingress.IngressFrames;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InputRightsTest implements LinkHandler {
    private final LinkMessages messages = new LinkMessages();
    private int presentAs;
    private int passedOn;
    private DirectBuffer passedFrame;

    @ParameterizedTest
    @CsvSource({"relay-1, " + IngressFrames.RELAYS_DISK, "orders-1, " + IngressFrames.BATCHES_MISS_THE_LEADER})
    void aNodeIsPresentOnlyInItsOwnRoles(String name, int besides, @TempDir Path directory) {
        ClusterConfig cluster = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.RELAY, 1)
                .nodes(NodeRole.GATEWAY, 1)
                .nodes(NodeRole.ORDERS, 1)
                .build();
        NodeConfig claimant = cluster.node(name).orElseThrow();
        Link link = linkFrom(claimant.id());
        UnsafeBuffer everyRole = new UnsafeBuffer(new byte[LinkMessages.HEADER_BYTES + PresentEncoder.BLOCK_LENGTH]);
        messages.begin(new PresentEncoder(), everyRole, 0).roles(-1);

        try (LiveNode node = LiveNode.embedded(cluster, "sequencer-1")) {
            new InputRights(node, this, () -> 1).onFrame(link, everyRole, 0, everyRole.capacity());
        }

        assertThat(presentAs).isEqualTo(IngressFrames.rolesOf(claimant) | besides);
    }

    @Test
    void aLoginWithAFieldOfALaterReleaseIsTaken(@TempDir Path directory) {
        ClusterConfig cluster = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.GATEWAY, 1)
                .nodes(NodeRole.ORDERS, 1)
                .build();
        int frontEnd = cluster.nodes(NodeRole.ORDERS).get(0).id();
        int desk = DeskAddress.of(frontEnd, 0);
        UnsafeBuffer login =
                new UnsafeBuffer(new byte[Envelope.HEADER_BYTES + ProvenLoginEncoder.BLOCK_LENGTH + Long.BYTES]);
        MessageHeaderEncoder header = new MessageHeaderEncoder();
        new ProvenLoginEncoder()
                .wrapAndApplyHeader(login, 0, header)
                .gatewayId((short) desk)
                .token(DeskAddress.token(1, desk, 1));
        header.blockLength(login.capacity() - Envelope.HEADER_BYTES);
        Batch batch = new Batch();
        batch.begin(Batch.anySubmitterOf(frontEnd), 1);
        batch.add(RecordKind.LOGIN, 7, 0, 0, login, 0, login.capacity());
        UnsafeBuffer frame = new UnsafeBuffer(new byte[Batch.IN_FRAME + batch.length()]);
        messages.begin(new SubmitEncoder(), frame, 0);
        frame.putBytes(Batch.IN_FRAME, batch.bytes(), 0, batch.length());

        try (LiveNode node = LiveNode.embedded(cluster, "sequencer-1")) {
            new InputRights(node, this, () -> 1).onFrame(linkFrom(frontEnd), frame, 0, frame.capacity());
        }

        assertThat(passedOn).isEqualTo(SubmitEncoder.TEMPLATE_ID);
    }

    @ParameterizedTest
    @CsvSource({
        "east-matching-2, true, 2 3 4 0 0",
        "east-matching-2, false, 2 3 4 0 0",
        "west-matching-2, true, 0 0 0 0 0"
    })
    void aReplicaCannotChooseTheWitnesses(String writer, boolean hasArbiter, String expected, @TempDir Path directory) {
        ClusterConfig whole = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.MATCHING, 3)
                .atTwoSites()
                .build();
        ClusterConfig cluster = whole.withNodes(whole.nodes().stream()
                .filter(node -> hasArbiter || !whole.isArbiter(node))
                .toList());
        int replica = cluster.node(writer).orElseThrow().id();
        UnsafeBuffer move = new UnsafeBuffer(new byte[Envelope.HEADER_BYTES + MoveWitnessesEncoder.BLOCK_LENGTH]);
        new MoveWitnessesEncoder()
                .wrapAndApplyHeader(move, 0, new MessageHeaderEncoder())
                .witnesses(4, (short) replica);
        Batch batch = new Batch();
        batch.begin(Batch.anySubmitterOf(replica), 1);
        batch.add(RecordKind.SERVICE, replica, 0, 0, move, 0, move.capacity());
        UnsafeBuffer frame = new UnsafeBuffer(new byte[Batch.IN_FRAME + batch.length()]);
        messages.begin(new SubmitEncoder(), frame, 0);
        frame.putBytes(Batch.IN_FRAME, batch.bytes(), 0, batch.length());

        try (LiveNode node = LiveNode.embedded(cluster, "east-sequencer-1")) {
            new InputRights(node, this, () -> 1).onFrame(linkFrom(replica), frame, 0, frame.capacity());
        }

        MoveWitnessesDecoder passed = new MoveWitnessesDecoder()
                .wrapAndApplyHeader(
                        passedFrame,
                        Batch.IN_FRAME + Batch.HEADER_BYTES + Batch.INPUT_HEADER_BYTES,
                        new MessageHeaderDecoder());
        assertThat(IntStream.range(0, 5).mapToObj(place -> Short.toString(passed.witnesses(place))))
                .containsExactly(expected.split(" "));
    }

    private static Link linkFrom(int nodeId) {
        return (Link) Proxy.newProxyInstance(
                Link.class.getClassLoader(), new Class<?>[] {Link.class}, (proxy, peerId, none) -> nodeId);
    }

    @Override
    public void onOpen(Link link) {}

    @Override
    public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
        passedFrame = frame;
        passedOn = messages.read(frame, offset, length);
        presentAs = messages.as(new PresentDecoder()).roles();
    }

    @Override
    public void onClose(Link link, String reason) {}
}
