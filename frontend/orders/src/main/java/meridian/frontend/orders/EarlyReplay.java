package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import meridian.delivery.Replay;
import meridian.delivery.ReplicaPair;
import meridian.delivery.orders.ReplayAfterLogin;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The responses that a session has missed, asked for together with its login, which saves a move one round trip to the replicas. Nothing
 * waits for it: the {@link ResponseCursor} asks as well, and takes whichever comes first.
 */
final class EarlyReplay implements Replay.Reader {
    /** On a shorter link, the time saved is not worth a second replay. */
    private static final long LONG_LINK_NANOS = MILLISECONDS.toNanos(50);

    private record Kept(long number, DirectBuffer response) {}

    private final LoginAttempt attempt;
    private final List<Kept> kept = new ArrayList<>();

    /** Null until the login has been confirmed. */
    private ResponseCursor cursor;

    EarlyReplay(LoginAttempt attempt) {
        this.attempt = attempt;
    }

    void askIfItPays(ReplicaPair replicas, long pingNanos, long lastResponse) {
        long missed = lastResponse + 1 - attempt.firstResponse();
        if (pingNanos > LONG_LINK_NANOS && attempt.firstResponse() != 0 && missed >= 0 && missed <= Replays.LONG) {
            Replay wanted = new Replay(attempt.sessionId(), attempt.firstResponse(), Replays.LONG);
            // Only the replica that checked the password will answer, and trying the other first would cost the time
            // saved.
            replicas.replayFromEach(ReplayAfterLogin.TOPIC, wanted, this);
        }
    }

    void passTo(ResponseCursor opened) {
        cursor = opened;
        for (Kept early : kept) {
            onMessage(
                    attempt.sessionId(),
                    early.number(),
                    early.response(),
                    0,
                    early.response().capacity());
        }
        kept.clear();
    }

    @Override
    public void onMessage(int key, long number, DirectBuffer message, int offset, int length) {
        if (cursor == null) {
            byte[] copy = new byte[length];
            message.getBytes(offset, copy);
            kept.add(new Kept(number, new UnsafeBuffer(copy)));
        } else {
            cursor.onMessage(key, number, message, offset, length);
        }
    }

    @Override
    public void onEnd() {}

    @Override
    public void onGone(long oldestRetained) {}

    @Override
    public boolean isWanted() {
        return !attempt.connection().isClosed() && !attempt.connection().accepted();
    }
}
