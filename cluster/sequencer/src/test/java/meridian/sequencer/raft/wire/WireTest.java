package meridian.sequencer.raft.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import meridian.sequencer.raft.RatisEntries;
import meridian.sequencer.raft.engine.Append;
import meridian.sequencer.raft.engine.Appended;
import meridian.sequencer.raft.engine.Vote;
import meridian.sequencer.raft.engine.VoteWanted;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds our bytes against those of Ratis, which release 0.5.0 runs. */
class WireTest {
    private static final UUID GROUP = new UUID(-7, 11);
    private static final int SELF = 901;
    private static final int PEER = 2;

    private final MessageWriter writer = new MessageWriter(SELF, GROUP);
    private final MessageReader reader = new MessageReader(GROUP);
    private final ExpandableArrayBuffer out = new ExpandableArrayBuffer();

    @ParameterizedTest
    @ValueSource(ints = {1, 125, 126, 127, 128, 16_380, 16_384, 1 << 20})
    void anInput(int length) {
        byte[] input = new byte[length];
        new SplittableRandom(length).nextBytes(input);
        long index = (length - 1) * 5_000_000_000L;
        byte[] expected = RatisEntries.input(length, index, input).toByteArray();

        int written = new LogEntry().writeInput(out, 0, length, index, ByteBuffer.wrap(input));
        LogEntry read = LogEntry.of(expected);

        assertThat(written(written))
                .isEqualTo(expected)
                .hasSizeLessThanOrEqualTo(length + LogEntry.MOST_OVERHEAD_BYTES);
        assertThat(List.of(read.term(), read.index())).containsExactly((long) length, index);
        assertThat(Arrays.copyOfRange(expected, read.inputOffset(), read.inputOffset() + read.inputLength()))
                .isEqualTo(input);
    }

    @Test
    void aChangeOfManyMembers() {
        Membership members = new Membership(
                IntStream.range(995, 1005).boxed().toList(),
                IntStream.range(995, 1004).boxed().toList());
        byte[] expected = LogEntryProto.newBuilder()
                .setTerm(3)
                .setIndex(4)
                .setConfigurationEntry(RaftConfigurationProto.newBuilder()
                        .addAllPeers(peers(members.voters()))
                        .addAllOldPeers(peers(members.outgoing())))
                .build()
                .toByteArray();

        assertThat(LogEntry.naming(members, 3, 4)).isEqualTo(expected);
        assertThat(LogEntry.of(expected).members()).isEqualTo(members);
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, 0, 5_000_000_000L})
    void anAppend(long previousIndex) {
        AppendEntriesRequestProto expected = append(previousIndex);
        byte[] bytes = expected.toByteArray();

        Append read = reader.append(new UnsafeBuffer(bytes), 0, bytes.length);

        assertThat(List.of(read.callId, read.term, read.previousIndex, read.committedIndex))
                .containsExactly(9L, 8L, previousIndex, previousIndex);
        assertThat(reader.asker()).isEqualTo(SELF);
        assertThat(written(writer.append(out, 0, PEER, read))).isEqualTo(bytes);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SUCCESS", "NOT_LEADER", "INCONSISTENCY"})
    void itsAnswer(String result) {
        long matched = result.equals("SUCCESS") ? 0 : -1;
        byte[] bytes = AppendEntriesReplyProto.newBuilder()
                .setServerReply(reply(matched == 0).setCallId(9))
                .setTerm(8)
                .setNextIndex(7)
                .setResult(AppendEntriesReplyProto.AppendResult.valueOf(result))
                .setMatchIndex(matched)
                .setIsHearbeat(matched != 0)
                .build()
                .toByteArray();

        Appended read = reader.appended(new UnsafeBuffer(bytes), 0, bytes.length);

        assertThat(read.result).hasToString(result);
        assertThat(List.of(read.callId, read.term, read.nextIndex, read.matchedIndex))
                .containsExactly(9L, 8L, 7L, matched);
        assertThat(written(writer.appended(out, 0, read))).isEqualTo(bytes);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anElection(boolean binding) {
        Position last = binding ? new Position(4, 0) : Position.NONE;
        VoteWanted wanted = new VoteWanted(1, binding, 5, last);
        var request = RequestVoteRequestProto.newBuilder()
                .setServerRequest(envelope())
                .setCandidateTerm(5)
                .setPreVote(!binding);
        if (binding) {
            request.setCandidateLastEntry(position(4, 0));
        }
        Vote vote = new Vote(1, binding, 5, last);
        byte[] reply = RequestVoteReplyProto.newBuilder()
                .setServerReply(reply(binding))
                .setTerm(5)
                .setLastEntry(position(last.term(), last.index()))
                .build()
                .toByteArray();

        assertThat(writer.voteWanted(PEER, wanted)).isEqualTo(request.build().toByteArray());
        assertThat(reader.voteWanted(1, request.build().toByteArray())).isEqualTo(wanted);
        assertThat(writer.vote(vote)).isEqualTo(reply);
        assertThat(reader.vote(1, reply)).isEqualTo(vote);
    }

    @Test
    void aHandover() {
        byte[] bytes = StartLeaderElectionRequestProto.newBuilder()
                .setServerRequest(envelope())
                .setLeaderLastEntry(position(4, 99))
                .build()
                .toByteArray();

        assertThat(writer.takeOver(PEER, new Position(4, 99))).isEqualTo(bytes);
        assertThat(reader.takeOver(bytes)).isEqualTo(new Position(4, 99));
        assertThatIllegalArgumentException().isThrownBy(() -> new MessageReader(new UUID(1, 2)).takeOver(bytes));
    }

    /** The engine stops the process at entries that cannot be logged, so none may get that far. */
    @Test
    void aGarbledAppendIsRefusedOrStillMakesSense() {
        SplittableRandom random = new SplittableRandom(1);
        int refused = 0;
        for (int trial = 0; trial < 50_000; trial++) {
            byte[] whole = append(40).toByteArray();
            whole[random.nextInt(whole.length)] = (byte) random.nextInt(256);
            byte[] bytes = Arrays.copyOf(whole, random.nextInt(4) == 0 ? random.nextInt(whole.length) : whole.length);
            Append[] read = {null};
            Throwable thrown = catchThrowable(() -> read[0] = reader.append(new UnsafeBuffer(bytes), 0, bytes.length));
            if (thrown != null) {
                assertThat(thrown).isExactlyInstanceOf(IllegalArgumentException.class);
                refused++;
                continue;
            }
            EncodedEntries entries = (EncodedEntries) read[0].entries;
            long term = read[0].previousTerm;
            for (int i = 0; i < entries.count(); i++) {
                LogEntry entry = new LogEntry().read(entries.buffer(), entries.offset(i), entries.length(i));
                assertThat(entry.index()).isEqualTo(read[0].previousIndex + 1 + i);
                assertThat(entry.term()).isBetween(term, read[0].term);
                term = entry.term();
            }
        }
        assertThat(refused).isBetween(1, 49_999);
    }

    private static AppendEntriesRequestProto append(long previousIndex) {
        var request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(envelope().setCallId(9))
                .setLeaderTerm(8)
                .setLeaderCommit(previousIndex)
                .addEntries(RatisEntries.input(7, previousIndex + 1, new byte[] {1, 2, 3}))
                .addEntries(RatisEntries.input(8, previousIndex + 2, new byte[] {4}));
        return (previousIndex < 0 ? request : request.setPreviousLog(position(6, previousIndex))).build();
    }

    private static RaftRpcRequestProto.Builder envelope() {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(ByteString.copyFromUtf8("" + SELF))
                .setReplyId(ByteString.copyFromUtf8("" + PEER))
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RaftGroupId.valueOf(GROUP)));
    }

    private static RaftRpcReplyProto.Builder reply(boolean success) {
        return RaftRpcReplyProto.newBuilder()
                .setReplyId(ByteString.copyFromUtf8("" + SELF))
                .setSuccess(success);
    }

    private static TermIndexProto position(long term, long index) {
        return TermIndexProto.newBuilder().setTerm(term).setIndex(index).build();
    }

    private static List<RaftPeerProto> peers(List<Integer> ids) {
        return ids.stream()
                .map(id -> RaftPeer.newBuilder().setId("" + id).build().getRaftPeerProto())
                .toList();
    }

    private byte[] written(int length) {
        return Arrays.copyOf(out.byteArray(), length);
    }
}
