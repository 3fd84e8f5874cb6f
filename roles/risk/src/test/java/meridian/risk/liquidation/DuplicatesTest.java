package meridian.risk.liquidation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import meridian.core.Core;
import meridian.core.trading.Liquidations;
import meridian.protocol.sbe.LiquidateDecoder;
import meridian.protocol.sbe.LiquidateEncoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DuplicatesTest implements Proposer {
    private static final long SEEN = 1_000;
    private static final int BOOK = 1;

    private final List<Integer> sentFor = new ArrayList<>();
    private final Duplicates duplicates = new Duplicates(this, new AtomicLong(), 0);
    private long nowNanos;

    @BeforeEach
    void beginAWave() {
        duplicates.onSeen(SEEN);
        step(IntStream.range(100, 700).mapToObj(account -> plain(account, 0)).toArray(DirectBuffer[]::new));
        sentFor.clear();
    }

    @Test
    void onlyTheSameAccountBookAndCountMakeADuplicate() {
        anotherProposes(SEEN + 1, plain(1, 7), plain(2, 7), plain(3, 7));

        step(plain(1, 7), plain(2, 8), proposal(3, BOOK + 1, 7, 0, 0), plain(4, 7));

        assertThat(sentFor).containsExactly(2, 3, 4);
    }

    @Test
    void oneThatTheCoreHasIgnoredKeepsNothingBack() {
        anotherProposes(SEEN, plain(1, 7));

        step(plain(1, 7));

        assertThat(sentFor).containsExactly(1);
    }

    @Test
    void everyRollCallGoes() {
        anotherProposes(SEEN + 1, plain(Liquidations.ROLL_CALL, 0));

        step(plain(Liquidations.ROLL_CALL, 0));

        assertThat(sentFor).containsExactly(Liquidations.ROLL_CALL);
    }

    @Test
    void namesThatJoinALineGoBeforeWhateverElseOfThatLineGoes() {
        anotherProposes(SEEN + 1, plain(1, 0), plain(2, 0), plain(3, 0), plain(4, 0));
        step(inLine(1, 50, 1), inLine(2, 50, 0), inLine(3, 60, 1), inLine(4, 50, 1));
        assertThat(sentFor).isEmpty();

        step(inLine(5, 50, 0), inLine(6, 50, 0));

        assertThat(sentFor).containsExactly(1, 4, 5, 6);
    }

    @Test
    void aLineThatHasEndedIsForgotten() {
        anotherProposes(SEEN + 1, plain(1, 0));
        step(inLine(1, 50, 1));

        nowNanos += 4 * DistressedAccount.IGNORED_AFTER_NANOS;
        step();

        assertThat(duplicates.isEmpty()).isTrue();
        assertThat(sentFor).isEmpty();
    }

    @Test
    void aReplicaThatComesSecondWaitsOnlyWhileAnotherProposes() {
        DirectBuffer[] lost =
                IntStream.range(1_000, 2_000).mapToObj(id -> plain(id, 0)).toArray(DirectBuffer[]::new);
        anotherProposes(SEEN + 1, lost);
        step(lost);
        nowNanos += Duplicates.LONGEST_WAIT_NANOS / 2;
        step(plain(1, 0));
        assertThat(sentFor).isEmpty();

        nowNanos += Duplicates.LONGEST_WAIT_NANOS / 2;
        step(plain(2, 0));

        assertThat(sentFor).containsExactly(1, 2);
    }

    @Test
    void afterAWaveNothingIsKeptBack() {
        nowNanos += 2 * DistressedAccount.IGNORED_AFTER_NANOS;
        anotherProposes(SEEN + 1, plain(1, 0));

        step(plain(1, 0));

        assertThat(sentFor).containsExactly(1);
    }

    private void step(DirectBuffer... made) {
        duplicates.beginStep(nowNanos);
        List.of(made).forEach(duplicates::offer);
        duplicates.endStep();
    }

    private void anotherProposes(long sequence, DirectBuffer... made) {
        List.of(made).forEach(each -> duplicates.onProposal(sequence, false, each, 0));
    }

    private static DirectBuffer plain(int account, long count) {
        return proposal(account, BOOK, count, 0, 0);
    }

    private static DirectBuffer inLine(int account, long line, int joining) {
        return proposal(account, BOOK, 0, line, joining);
    }

    private static DirectBuffer proposal(int account, int book, long count, long line, int joining) {
        var message = new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + LiquidateEncoder.BLOCK_LENGTH]);
        new LiquidateEncoder()
                .wrapAndApplyHeader(message, 0, new MessageHeaderEncoder())
                .accountId(account)
                .instrumentId((short) book)
                .liquidationCount(count)
                .line(line)
                .joining(joining);
        return message;
    }

    @Override
    public boolean current() {
        return true;
    }

    @Override
    public <T> void ask(Function<Core, T> look, Consumer<T> answer) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean hasRoom() {
        return true;
    }

    @Override
    public void propose(DirectBuffer message) {
        sentFor.add(new LiquidateDecoder()
                .wrapAndApplyHeader(message, 0, new MessageHeaderDecoder())
                .accountId());
    }
}
