package meridian.sequencer.apply;

import java.io.IOException;
import java.nio.ByteBuffer;
import meridian.platform.disk.LeadingChecksum;
import meridian.protocol.version.KnownVersions;
import meridian.sequencer.numbering.NumberingState;
import meridian.sequencer.raft.RaftMember;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;

/** With the stream up to its sequence number, this stands in for the Raft log up to its position. */
public record Checkpoint(Position position, Membership membership, NumberingState state) implements RaftMember.Base {
    static final Checkpoint NONE = new Checkpoint(Position.NONE, Membership.UNKNOWN, NumberingState.EMPTY);

    /** @param version the final cluster version, which decides the layout */
    public byte[] encode(int version) {
        ByteBuffer out = ByteBuffer.allocate(
                2 * Integer.BYTES + 2 * Long.BYTES + membership.encodedBytes() + state.encodedBytes());
        out.putInt(0).putInt(version);
        position.encode(out);
        membership.encode(out);
        state.encode(out);
        return out.putInt(0, LeadingChecksum.of(out.array())).array();
    }

    public static Checkpoint decode(byte[] bytes) throws IOException {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        if (bytes.length < 2 * Integer.BYTES || in.getInt() != LeadingChecksum.of(bytes)) {
            throw new IOException("the checkpoint's checksum is wrong");
        }
        KnownVersions.ALL.require(in.getInt(), "the checkpoint");
        Checkpoint checkpoint = new Checkpoint(Position.decode(in), Membership.decode(in), NumberingState.decode(in));
        if (!checkpoint.state.isIntact()) {
            throw new IOException("the checkpoint's tables do not match their hash");
        }
        return checkpoint;
    }
}
