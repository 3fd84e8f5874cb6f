package meridian.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.IntStream;
import meridian.core.Core;
import meridian.history.rows.Batch;
import meridian.history.rows.RecordOutput;
import meridian.protocol.OutputHandler;
import meridian.replica.poison.RecordGate;
import org.junit.jupiter.api.Test;

class CertifiedReplayTest {
    private static final int RECORDS = 6_000;
    private static final GeneratedVenue VENUE = new GeneratedVenue(3, RECORDS);

    private final Checkpoints checkpoints = new Checkpoints();
    private final List<Batch> written = new ArrayList<>();

    @Test
    void rowsWaitForAMajorityOfTheWitnesses() {
        int[] witnesses = witnessesAt(300);
        Map<Integer, Long> tooFew = attest(300, VENUE.chainAt(300));
        IntStream.of(witnesses).skip(witnesses.length / 2).forEach(tooFew::remove);
        IntStream.range(900, 905).forEach(other -> tooFew.put(other, VENUE.chainAt(300)));
        CertifiedReplay replay = newReplay(10_000);

        run(replay);
        assertThat(replay.sequence()).isEqualTo(300);
        assertThat(written).isEmpty();

        attest(600, VENUE.chainAt(600));
        run(replay);
        assertWrittenThrough(600);
    }

    @Test
    void aCoreThatDiffersWritesNothing() {
        attest(600, VENUE.chainAt(600) + 1);

        assertThatThrownBy(() -> run(newReplay(10_000))).hasMessage("its hash at 600 is not that of the witnesses");
        assertThat(written).isEmpty();
    }

    @Test
    void aLongWayWithoutACheckpointIsReplayedTwice() {
        attest(RECORDS, VENUE.chainAt(RECORDS));
        CertifiedReplay first = newReplay(500);
        run(first);
        assertThat(first.mustBeRepeated()).isTrue();
        assertThat(written).isEmpty();

        CertifiedReplay second = newReplay(500);
        run(second);
        assertThat(second.mustBeRepeated()).isFalse();
        assertWrittenThrough(RECORDS);
    }

    private void assertWrittenThrough(long last) {
        long sequence = 0;
        for (Batch batch : written) {
            assertThat(batch.after()).isEqualTo(sequence);
            sequence = batch.through();
        }
        assertThat(sequence).isEqualTo(last);
    }

    private CertifiedReplay newReplay(int rowsHeld) {
        RecordOutput output = new RecordOutput();
        Core core = new Core(output);
        RecordGate gate = new RecordGate(core, new TreeSet<>(), new HashSet<>(), sequence -> 0);
        return new CertifiedReplay(
                core, output, 0, gate, checkpoints, new CertifiedReplay.Limits(100, rowsHeld), written::add);
    }

    private static void run(CertifiedReplay replay) {
        CertifiedReplay.Source blocksOfSeven = (first, most, handler) -> {
            int count = (int) Math.min(7, most);
            VENUE.play(first - 1, first - 1 + count, handler);
            return count;
        };
        while (replay.room() > 0) {
            long before = replay.sequence();
            assertThat(replay.take(250, blocksOfSeven)).isPositive().isEqualTo(replay.sequence() - before);
        }
    }

    private Map<Integer, Long> attest(long sequence, long chain) {
        Map<Integer, Long> chains = new HashMap<>();
        IntStream.of(witnessesAt(sequence)).forEach(witness -> chains.put(witness, chain));
        checkpoints.add(new Checkpoint.Asked(sequence, 0, chains));
        return chains;
    }

    private static int[] witnessesAt(long sequence) {
        return VENUE.coreAt(sequence, OutputHandler.NOBODY).control().witnesses();
    }
}
