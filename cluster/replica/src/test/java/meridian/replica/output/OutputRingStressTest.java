package meridian.replica.output;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import meridian.protocol.Channel;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One thread laps a small ring while another takes from it, falls behind, and reads the history that is being overwritten. */
class OutputRingStressTest {
    private static final int KEYS = 5;
    private static final int ENOUGH = 2_000;

    private final OutputRing ring = new OutputRing(Set.of(Channel.RESPONSE), 1 << 17, 0);
    private final RecentOutput recent = new RecentOutput(ring);
    private volatile long applied;
    private volatile long allowedThrough;
    private volatile boolean done;
    private long nextRecord = 1;

    @Test
    @Timeout(120)
    void whatIsHandedOverIsExactAndEveryLossIsAdmitted() {
        CompletableFuture<Void> writer = CompletableFuture.runAsync(this::write, task -> new Thread(task).start());
        SplittableRandom random = new SplittableRandom(1);
        long losses = 0;
        long answered = 0;
        long refused = 0;
        try {
            while (!writer.isDone() && (losses < 20 || answered < ENOUGH || refused < ENOUGH)) {
                long through = applied;
                // Mostly the writer only overwrites history. Now and then it may run into what is held.
                allowedThrough = through + (random.nextInt(100) == 0 ? 5_000 : 300);
                if (ring.lostThrough() >= nextRecord) {
                    recent.skip(through);
                    nextRecord = through + 1;
                    losses++;
                    continue;
                }
                assertThat(recent.release(through, 100, this::expectNext)).isEqualTo(nextRecord - 1);
                if (readBack(Math.max(1, nextRecord - random.nextInt(1, 1_500)))) {
                    answered++;
                } else {
                    refused++;
                }
            }
        } finally {
            done = true;
            writer.join();
        }
    }

    private boolean readBack(long record) {
        long[] next = {record};
        long heldFrom = recent.read(
                Channel.RESPONSE,
                keyOf(record),
                numberOf(record),
                50,
                (channel, key, number, message, offset, length) -> {
                    check(next[0], key, number, message, offset, length);
                    next[0] += KEYS;
                });
        long expected = heldFrom == RecentOutput.ANSWERED ? Math.min(50, (nextRecord - record + KEYS - 1) / KEYS) : 0;
        assertThat((next[0] - record) / KEYS).isEqualTo(expected);
        return heldFrom == RecentOutput.ANSWERED;
    }

    private void expectNext(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        check(nextRecord++, key, number, message, offset, length);
    }

    private static void check(long record, int key, long number, DirectBuffer message, int offset, int length) {
        boolean exact = key == keyOf(record) && number == numberOf(record) && length == lengthOf(record);
        for (int word = 0; word < length; word += Long.BYTES) {
            exact &= message.getLong(offset + word) == record;
        }
        if (!exact) {
            throw new AssertionError("expected record " + record + ", not " + message.getLong(offset));
        }
    }

    private void write() {
        UnsafeBuffer message = new UnsafeBuffer(new byte[256]);
        for (long record = 1; !done; ) {
            if (record > allowedThrough) {
                Thread.yield();
                continue;
            }
            for (int word = 0; word < lengthOf(record); word += Long.BYTES) {
                message.putLong(word, record);
            }
            ring.onOutput(Channel.RESPONSE, keyOf(record), numberOf(record), message, 0, lengthOf(record));
            ring.publish();
            applied = record++;
        }
    }

    private static int keyOf(long record) {
        return (int) ((record - 1) % KEYS);
    }

    private static long numberOf(long record) {
        return (record - 1) / KEYS + 1;
    }

    private static int lengthOf(long record) {
        return Long.BYTES * (int) (3 + record * 7 % 23);
    }
}
