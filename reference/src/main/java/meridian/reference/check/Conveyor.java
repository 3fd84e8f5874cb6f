package meridian.reference.check;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Carries requests and the model's output to {@link Expected} on a second thread, as the model's is the slow one. */
final class Conveyor implements OutputHandler, AutoCloseable {
    private static final int BATCH_BYTES = 1 << 20;
    private static final int REQUEST = -1;
    private static final Channel[] CHANNELS = Channel.values();

    private static final int CHANNEL = 0;
    private static final int KEY = 4;
    private static final int SEQUENCE = 8;
    private static final int LENGTH = 16;
    private static final int MESSAGE = 20;

    private final Expected expected;
    private final ExecutorService thread = Executors.newSingleThreadExecutor();
    private UnsafeBuffer filling = new UnsafeBuffer(new byte[BATCH_BYTES]);
    private UnsafeBuffer emptying = new UnsafeBuffer(new byte[BATCH_BYTES]);
    private CompletableFuture<Void> emptied = CompletableFuture.completedFuture(null);
    private int position;

    Conveyor(Expected expected) {
        this.expected = expected;
    }

    void onRequest(long sequence, int sessionId, DirectBuffer payload, int offset, int length) {
        load(REQUEST, sessionId, sequence, payload, offset, length);
    }

    @Override
    public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        load(channel.ordinal(), key, 0, message, offset, length);
    }

    /** Returns once everything has arrived. */
    void drain() {
        handOver();
        emptied.join();
    }

    @Override
    public void close() {
        thread.shutdown();
    }

    private void load(int channel, int key, long sequence, DirectBuffer message, int offset, int length) {
        if (position + MESSAGE + length > BATCH_BYTES) {
            handOver();
        }
        filling.putInt(position + CHANNEL, channel);
        filling.putInt(position + KEY, key);
        filling.putLong(position + SEQUENCE, sequence);
        filling.putInt(position + LENGTH, length);
        filling.putBytes(position + MESSAGE, message, offset, length);
        position += MESSAGE + length;
    }

    private void handOver() {
        emptied.join();
        UnsafeBuffer batch = filling;
        int end = position;
        filling = emptying;
        emptying = batch;
        position = 0;
        emptied = CompletableFuture.runAsync(() -> unload(batch, end), thread);
    }

    private void unload(DirectBuffer batch, int end) {
        UnsafeBuffer message = new UnsafeBuffer(0, 0);
        for (int at = 0; at < end; at += MESSAGE + message.capacity()) {
            message.wrap(batch, at + MESSAGE, batch.getInt(at + LENGTH));
            int channel = batch.getInt(at + CHANNEL);
            if (channel == REQUEST) {
                expected.onRequest(batch.getLong(at + SEQUENCE), batch.getInt(at + KEY), message);
            } else {
                expected.onOutput(CHANNELS[channel], batch.getInt(at + KEY), message);
            }
        }
    }
}
