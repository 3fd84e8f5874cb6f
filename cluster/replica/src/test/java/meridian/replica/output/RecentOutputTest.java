package meridian.replica.output;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import meridian.core.DamagedStateException;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class RecentOutputTest {
    private static final int ALL = Integer.MAX_VALUE;

    private final OutputRing ring = new OutputRing(Set.of(Channel.RESPONSE), 1 << 18, 0);
    private final RecentOutput recent = new RecentOutput(ring);
    private final List<String> seen = new ArrayList<>();
    private final OutputHandler reader = (channel, key, number, message, offset, length) ->
            seen.add(describe(key, number, message.getLong(offset + 8), length));

    @Test
    void holdsOutputUntilItsRecordIsCertified() {
        emit(7, 1, 10, 40);
        emit(8, 1, 10, 41);
        emit(7, 2, 11, 42);

        recent.release(10, ALL, reader);

        assertThat(seen).containsExactly(describe(7, 1, 10, 40), describe(8, 1, 10, 41));
    }

    @Test
    void theNewestOfSeveralStreamsComeInTheirOrderOrNotAtAll() {
        emit(7, 1, 10, 40);
        emit(9, 1, 11, 40);
        emit(8, 1, 11, 40);
        emit(7, 2, 11, 40);
        emit(9, 2, 12, 40);
        recent.release(11, ALL, reader);
        seen.clear();
        int[] keys = {7, 9, 5_000};

        assertThat(recent.readNewest(Channel.RESPONSE, keys, 4, reader)).isFalse();
        assertThat(recent.readNewest(Channel.RESPONSE, keys, 2, reader)).isTrue();
        assertThat(seen).containsExactly(describe(9, 1, 11, 40), describe(7, 2, 11, 40));
    }

    @Test
    void historyNeverShowsWhatIsStillHeld() {
        emit(7, 1, 10, 40);
        emit(7, 2, 11, 40);
        recent.release(10, ALL, reader);
        seen.clear();

        assertThat(recent.read(Channel.RESPONSE, 7, 1, 100, reader)).isEqualTo(RecentOutput.ANSWERED);
        assertThat(seen).containsExactly(describe(7, 1, 10, 40));
    }

    @Test
    void aFullRingKeepsWhatIsHeldAndSaysWhatItDropped() {
        for (long number = 1; number <= 10_000; number++) {
            emit(7, number, number, 40);
        }
        recent.release(10_000, ALL, reader);

        assertThat(ring.lostThrough()).isEqualTo(10_000);
        assertThat(seen).hasSizeBetween(3_000, 4_000).endsWith(describe(7, seen.size(), seen.size(), 40));
    }

    @Test
    void historyNeverCrossesALoss() {
        for (long number = 1; number <= 10_000; number++) {
            emit(7, number, number, 40);
        }
        recent.skip(10_000);
        emit(7, 10_001, 10_001, 40);
        recent.skip(10_001);

        assertThat(recent.read(Channel.RESPONSE, 7, 3_000, 10_000, reader)).isEqualTo(10_001);
        assertThat(ring.forgottenThrough()).isEqualTo(10_000);
        assertThat(seen).isEmpty();
    }

    @Test
    void aLimitedReleaseEndsWithARecord() {
        emit(7, 1, 10, 40);
        emit(7, 2, 10, 40);
        emit(7, 3, 13, 40);

        assertThat(recent.release(20, 1, reader)).isEqualTo(12);
        assertThat(seen).hasSize(2);
        assertThat(recent.release(20, 1, reader)).isEqualTo(20);
    }

    @Test
    void onlyUncertifiedOutputMakesItHalfFull() {
        for (long number = 1; number <= 3_000; number++) {
            emit(7, number, number, 40);
        }

        assertThat(ring.isHalfFullAfter(500)).isTrue();
        assertThat(ring.isHalfFullAfter(2_000)).isFalse();
    }

    @Test
    void aDamagedMessageIsNeverHandedOver() {
        emit(7, 1, 10, 43);
        recent.corrupt(Channel.RESPONSE, 7);

        assertThatThrownBy(() -> recent.release(10, ALL, reader)).isInstanceOf(DamagedStateException.class);
        assertThatThrownBy(() -> recent.read(Channel.RESPONSE, 7, 1, 1, reader))
                .isInstanceOf(DamagedStateException.class);
        assertThat(seen).isEmpty();
    }

    /** The damaged message is how the test can tell that a milestone was not visited. */
    @Test
    void aReadFromFarBackDoesNotStrideThroughEverythingSince() {
        for (long number = 1; number <= 3_000; number++) {
            emit(7, number, number, 40);
            recent.skip(number);
            if (number == 2_560) {
                recent.corrupt(Channel.RESPONSE, 7);
            }
        }

        assertThat(recent.read(Channel.RESPONSE, 7, 5, 1, reader)).isEqualTo(RecentOutput.ANSWERED);
        assertThat(seen).containsExactly(describe(7, 5, 5, 40));
    }

    @Test
    void everyReadIsExactOrRefusedAsTheRingLaps() {
        Random random = new Random(1);
        List<List<String>> streams = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        int answered = 0;
        int refused = 0;
        for (long sequence = 1; sequence <= 50_000; sequence++) {
            int key = Math.max(0, random.nextInt(10) - 7);
            List<String> stream = streams.get(key);
            int length = 24 + random.nextInt(90);
            stream.add(describe(key, stream.size() + 1, sequence, length));
            emit(key, stream.size(), sequence, length);
            recent.release(sequence, ALL, reader);
            seen.clear();

            int from = Math.max(1, stream.size() - random.nextInt(3_000));
            int limit = 1 + random.nextInt(20);
            if (recent.read(Channel.RESPONSE, key, from, limit, reader) == RecentOutput.ANSWERED) {
                assertThat(seen).isEqualTo(stream.subList(from - 1, Math.min(stream.size(), from - 1 + limit)));
                answered++;
            } else {
                assertThat(seen).isEmpty();
                assertThat(stream.size() - from).isGreaterThan(100);
                refused++;
            }
        }
        assertThat(List.of(answered, refused)).allMatch(count -> count > 5_000);
    }

    @Test
    void pastRecordsAreReadAgainWholeOrNotAtAll() {
        for (long record = 1; record <= 5_000; record++) {
            emit(7, record, record, 40);
            emit(8, record, record, 72);
            recent.skip(record);
        }
        assertThat(ring.forgottenThrough()).isBetween(1L, 4_000L);

        for (long after = 0; after < 5_000; after++) {
            seen.clear();
            long next = after + 1;
            if (after < ring.forgottenThrough()) {
                assertThat(recent.readRecords(after, 5_000, 1, reader)).isEqualTo(after);
            } else {
                assertThat(recent.readRecords(after, 5_000, 1, reader)).isEqualTo(next);
                assertThat(seen).containsExactly(describe(7, next, next, 40), describe(8, next, next, 72));
            }
        }
    }

    private void emit(int key, long number, long sequence, int length) {
        UnsafeBuffer message = new UnsafeBuffer(new byte[length]);
        message.putLong(8, sequence);
        ring.onOutput(Channel.RESPONSE, key, number, message, 0, length);
        ring.publish();
    }

    private static String describe(int key, long number, long sequence, int length) {
        return "session " + key + " #" + number + " of record " + sequence + ", " + length + " bytes";
    }
}
