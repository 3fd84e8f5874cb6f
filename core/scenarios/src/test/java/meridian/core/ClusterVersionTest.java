package meridian.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import meridian.core.fixture.Cores;
import meridian.core.fixture.Sender;
import meridian.core.snapshot.FrozenState;
import meridian.core.view.VersionView;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.DoneEncoder;
import meridian.protocol.sbe.FenceEncoder;
import meridian.protocol.sbe.FinaliseVersionEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.GenesisEncoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.NodeAliveEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.RejectedDecoder;
import meridian.protocol.sbe.RejectedEncoder;
import meridian.protocol.sbe.SetCapacityEncoder;
import meridian.protocol.sbe.SetVersionEncoder;
import meridian.protocol.sbe.SetWitnessEncoder;
import meridian.protocol.sbe.SnapshotMarkerEncoder;
import meridian.protocol.version.ClusterVersion;
import meridian.protocol.version.ClusterVersions;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * There is only one real version yet, so this pretends that some of today's messages, fields, state and rules came with version 4.
 * Under version 3 each must then mean what it would to a binary that had never heard of it.
 */
class ClusterVersionTest {
    private static final ClusterVersions PRETENDED = new ClusterVersions(
            new ClusterVersion(3, 1),
            new ClusterVersion(4, 2)
                    .withMessage(SetCapacityEncoder.TEMPLATE_ID)
                    .withMessage(FenceEncoder.TEMPLATE_ID)
                    .withFields(SetWitnessEncoder.TEMPLATE_ID, SetWitnessEncoder.expectedCountEncodingOffset())
                    .withFields(RejectedEncoder.TEMPLATE_ID, RejectedEncoder.detailEncodingOffset())
                    .withState("fence")
                    .withState("venue.lastMarker"));

    private static final ClusterVersions OLD = new ClusterVersions(new ClusterVersion(3, 1));

    private final Core core = new Core(PRETENDED, this::onOutput);
    private final Sender send = new Sender(core);
    private final UnsafeBuffer lastResponse = new UnsafeBuffer();

    @BeforeEach
    void openTheVenue() {
        send.genesis(1, 3);
        announce(send, Sender.NODE, 4);
    }

    @Test
    void requestsAndTheirFieldsExistOnlyWhileTheirVersionIsActive() {
        for (int version : new int[] {3, 4, 3}) {
            assertThat(setVersion(version)).isNull();

            send.setCapacity(1_000);
            assertThat(rejection()).isEqualTo(version == 3 ? RejectReason.UnknownRequest : null);
            assertThat(setWitness(1)).isEqualTo(version == 3 ? RejectReason.FeatureNotActive : null);
            assertThat(setWitness(0)).isNull();
        }
    }

    @Test
    void outputsHaveTheHeaderAndTheFieldsOfTheActiveVersion() {
        for (int version : new int[] {3, 4, 3}) {
            setVersion(version);
            send.activate(0);

            int blockLength = version == 3 ? RejectedEncoder.detailEncodingOffset() : RejectedEncoder.BLOCK_LENGTH;
            MessageHeaderDecoder header = new MessageHeaderDecoder().wrap(lastResponse, 0);
            assertThat(header.version()).isEqualTo(version);
            assertThat(header.blockLength()).isEqualTo(blockLength);
            assertThat(lastResponse.capacity()).isEqualTo(Envelope.HEADER_BYTES + blockLength);
        }
    }

    @Test
    void aNodesRecordThatTheActiveVersionLacksHasNoEffectAndIsCounted() {
        fence();
        assertThat(core.control().fences()).isEmpty();
        assertThat(core.control().version()).isEqualTo(new VersionView(3, 3, 0, 1, send.sequence()));

        setVersion(4);
        fence();
        assertThat(core.control().fences()).hasSize(1);
        assertThat(core.control().version().refusedRecords()).isEqualTo(1);

        send.write(new DoneEncoder()::wrapAndApplyHeader);
        send.service(Sender.NODE);
        send.service(0);
        send.send(RecordKind.LOGIN, Sender.OPERATOR, send.length());
        assertThat(core.control().version().refusedRecords()).isEqualTo(4);
    }

    @Test
    void rulesExistOnlyWhileTheirVersionIsActive() {
        send.activate(2);
        assertThat(rejection()).isEqualTo(RejectReason.FeatureNotActive);

        setVersion(4);
        send.activate(2);
        assertThat(rejection()).isNull();
        assertThat(setVersion(3)).isEqualTo(RejectReason.VersionInUse);

        send.activate(1);
        assertThat(setVersion(3)).isNull();
    }

    @Test
    void aLiveNodeOrAnyWitnessThatLacksTheVersionMakesTheActivationFail() {
        announce(send, 40, 3);
        assertThat(setVersion(4)).isEqualTo(RejectReason.NodeLacksVersion);

        for (int second = 0; second < 6; second++) {
            send.advance(1_000_000_000);
            send.tick();
        }
        send.setWitness(40, Flag.Yes);
        assertThat(setVersion(4)).isEqualTo(RejectReason.NodeLacksVersion);

        send.setWitness(40, Flag.No);
        assertThat(setVersion(4)).isNull();
        assertThat(core.control().version()).isEqualTo(new VersionView(4, 3, send.sequence(), 0, 0));
    }

    @Test
    void onlyTheFinalVersionOrTheNextCanBeActive() {
        announce(send, Sender.NODE, 5);
        assertThat(setVersion(2)).isEqualTo(RejectReason.VersionOutOfReach);
        assertThat(finalise(4)).isEqualTo(RejectReason.VersionOutOfReach);
        setVersion(4);
        assertThat(setVersion(5)).isEqualTo(RejectReason.VersionOutOfReach);

        assertThat(finalise(4)).isNull();
        assertThat(setVersion(3)).isEqualTo(RejectReason.VersionOutOfReach);
    }

    @Test
    void aNewVenueBeginsOnTheVersionOfItsGenesis() {
        Core fresh = new Core(PRETENDED, Cores.DEAF);
        Sender founder = new Sender(fresh);
        founder.write(new GenesisEncoder()::wrapAndApplyHeader).rules((short) 2).clusterVersion(4);
        founder.service(Sender.NODE);

        assertThat(fresh.control().version()).isEqualTo(new VersionView(4, 4, 0, 0, 0));
    }

    @Test
    void anOldBinaryStopsBeforeTheSwitchAndSaysWhy() {
        Core old = new Core(OLD, Cores.DEAF);
        Sender sequence = new Sender(old);
        sequence.genesis(1, 3);
        announce(sequence, Sender.NODE, 4);
        List<Long> before = List.of(core.sequence(), core.stateHash(), core.chain());

        sequence.write(new SetVersionEncoder()::wrapAndApplyHeader).clusterVersion(4);
        assertThatThrownBy(() -> sequence.request(Sender.OPERATOR))
                .isInstanceOf(UnknownVersionException.class)
                .hasMessageContaining("needs cluster version 4");
        assertThat(List.of(old.sequence(), old.stateHash(), old.chain())).isEqualTo(before);
    }

    @Test
    void aSnapshotHoldsTheTablesAndColumnsOfTheActiveVersion() throws IOException {
        for (int version : new int[] {3, 4, 3}) {
            setVersion(version);
            byte[] snapshot = Cores.snapshot(core);

            assertThat(mentions(snapshot, "fence[")).isEqualTo(version == 4);
            assertThat(mentions(snapshot, "lastMarker,")).isEqualTo(version == 4);
            ByteArrayOutputStream frozen = new ByteArrayOutputStream();
            try (FrozenState state = core.freeze()) {
                state.writeSnapshot(frozen);
            }
            assertThat(frozen.toByteArray()).isEqualTo(snapshot);

            Core loaded = Core.readSnapshot(PRETENDED, new ByteArrayInputStream(snapshot), Cores.DEAF);
            send.setCapacity(0);
            loaded.onRecord(
                    send.sequence(),
                    send.nowNanos(),
                    RecordKind.REQUEST,
                    Sender.OPERATOR,
                    send.message(),
                    0,
                    send.length());
            assertThat(loaded.chain()).isEqualTo(core.chain());
        }
    }

    @Test
    void anOldBinaryRefusesASnapshotOfALaterVersion() throws IOException {
        setVersion(4);
        byte[] snapshot = Cores.snapshot(core);

        assertThatThrownBy(() -> Core.readSnapshot(OLD, new ByteArrayInputStream(snapshot), Cores.DEAF))
                .isInstanceOf(UnknownVersionException.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRollbackThatWouldDropATableOrAColumnInUseIsRefused(boolean table) {
        setVersion(4);
        if (table) {
            fence();
        } else {
            send.write(new SnapshotMarkerEncoder()::wrapAndApplyHeader);
            send.service(Sender.NODE);
        }

        assertThat(setVersion(3)).isEqualTo(RejectReason.VersionInUse);
    }

    /** A snapshot has each character of a heading as a zigzag varint. */
    private static boolean mentions(byte[] snapshot, String text) {
        StringBuilder encoded = new StringBuilder();
        text.chars().forEach(letter -> encoded.append((char) (2 * letter)).append(letter < 64 ? "" : "\1"));
        return new String(snapshot, StandardCharsets.ISO_8859_1).contains(encoded);
    }

    private static void announce(Sender send, int node, int newestVersion) {
        send.write(new NodeAliveEncoder()::wrapAndApplyHeader)
                .oldestRules((short) 1)
                .newestRules((short) 2)
                .newestVersion(newestVersion);
        send.service(node);
    }

    private void fence() {
        send.write(new FenceEncoder()::wrapAndApplyHeader).firstDivergentSequence(1);
        send.service(Sender.NODE);
    }

    private RejectReason setVersion(int version) {
        send.write(new SetVersionEncoder()::wrapAndApplyHeader).clusterVersion(version);
        send.request(Sender.OPERATOR);
        return rejection();
    }

    private RejectReason finalise(int version) {
        send.write(new FinaliseVersionEncoder()::wrapAndApplyHeader).clusterVersion(version);
        send.request(Sender.OPERATOR);
        return rejection();
    }

    private RejectReason setWitness(int expectedCount) {
        send.write(new SetWitnessEncoder()::wrapAndApplyHeader)
                .nodeId((short) Sender.NODE)
                .witness(Flag.Yes)
                .expectedCount((short) expectedCount);
        send.request(Sender.OPERATOR);
        return rejection();
    }

    /** Null if the last request was done. */
    private RejectReason rejection() {
        return Envelope.templateId(lastResponse, 0) == DoneEncoder.TEMPLATE_ID
                ? null
                : new RejectedDecoder()
                        .wrapAndApplyHeader(lastResponse, 0, new MessageHeaderDecoder())
                        .reason();
    }

    private void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        lastResponse.wrap(new byte[length]);
        lastResponse.putBytes(0, message, offset, length);
    }
}
