package meridian.risk.liquidation;

import java.util.concurrent.TimeUnit;
import meridian.platform.Allowance;
import meridian.platform.Clock;
import meridian.stream.ingress.Ingress;
import org.agrona.DirectBuffer;

/**
 * A proposal's two ways into the sequence. The usual one waits for the sequencers' answers, and gives up a link over which they are
 * late. Liquidation must not depend on them, so it then goes on by the other, at a fixed pace. The core ignores a proposal that has
 * been overtaken, and it is made again.
 */
final class Routes {
    private static final long MOST_PENDING_BYTES = 256 << 10;
    private static final long MOST_PENDING_PATIENTLY_BYTES = 8 << 20;

    /** Twice what a roll call of 60,000 accounts takes. */
    private static final long PATIENT_MESSAGE_NANOS = TimeUnit.SECONDS.toNanos(1) / 8_000;

    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Ingress usual;
    private final Ingress patient;
    private final Clock clock;
    private final Allowance pace;
    private boolean detours;

    Routes(Ingress usual, Ingress patient, Clock clock) {
        this.usual = usual;
        this.patient = patient;
        this.clock = clock;
        pace = new Allowance(BURST_NANOS, clock.nanoTime());
    }

    /** It also chooses the way, so that the messages which follow stay in order. */
    boolean hasRoom() {
        if (usual.available() && !usual.isStalled() && usual.pendingBytes() < MOST_PENDING_BYTES) {
            detours = false;
            return true;
        }
        boolean isOpen = patient.available()
                && patient.pendingBytes() < MOST_PENDING_PATIENTLY_BYTES
                && pace.isLeft(clock.nanoTime());
        detours |= isOpen;
        return isOpen;
    }

    /** As of the last {@link #hasRoom}. */
    boolean detours() {
        return detours;
    }

    void send(DirectBuffer message) {
        if (detours) {
            pace.spend(PATIENT_MESSAGE_NANOS, clock.nanoTime());
        }
        (detours ? patient : usual).service(message, 0, message.capacity());
    }
}
