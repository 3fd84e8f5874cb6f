package meridian.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import meridian.core.Core;
import meridian.core.DamagedStateException;
import meridian.protocol.Envelope;
import meridian.protocol.OutputHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.GenesisEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.OpenAccountEncoder;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.junit.jupiter.api.Test;

class ScrubberTest {
    private final Core core = new Core(OutputHandler.NOBODY);
    private final Scrubber scrubber = new Scrubber(core);

    ScrubberTest() {
        submit(RecordKind.SERVICE, blank(new GenesisEncoder()).rules((short) 1));
        open(999_999); // That makes it a large state.
    }

    @Test
    void damageThatTheBackgroundComesUponStopsTheCoresThread() {
        AtomicInteger lots = new AtomicInteger();
        expectDamageFoundWithinTenSeconds(lot -> {
            lots.incrementAndGet();
            lot.run();
        });
        assertThat(lots).hasValueGreaterThan(100);
    }

    @Test
    void itIsFoundEvenIfTheBackgroundNeverRuns() {
        expectDamageFoundWithinTenSeconds(lot -> {});
    }

    @Test
    void rowsThatChangeWhileTheyAreReadAreNoDamage() {
        AtomicInteger lots = new AtomicInteger();
        for (int id = 1; id < 500_000; id++) {
            open(id);
            scrubber.poll(MILLISECONDS.toNanos(id), lot -> {
                lots.incrementAndGet();
                ForkJoinPool.commonPool().execute(lot);
            });
        }
        assertThat(lots).hasValueGreaterThan(1);
    }

    private void expectDamageFoundWithinTenSeconds(Executor background) {
        core.corrupt("account 999999", "blocked");
        assertThatThrownBy(() -> {
                    for (int millis = 0; millis < 10_000; millis++) {
                        scrubber.poll(MILLISECONDS.toNanos(millis), background);
                    }
                })
                .isInstanceOf(DamagedStateException.class)
                .hasMessageContaining("account 999999");
    }

    private void open(int id) {
        submit(RecordKind.REQUEST, blank(new OpenAccountEncoder()).accountId(id).maxOpenOrders(1));
    }

    private static <E extends MessageEncoderFlyweight> E blank(E encoder) {
        return Envelope.begin(encoder, new MessageHeaderEncoder(), new UnsafeBuffer(new byte[256]), 0);
    }

    private void submit(RecordKind kind, MessageEncoderFlyweight message) {
        core.onRecord(
                core.sequence() + 1, 1, kind, 1, message.buffer(), 0, Envelope.HEADER_BYTES + message.sbeBlockLength());
    }
}
