package meridian.reference.check;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntPredicate;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Carries requests and the model's output to {@link Expected} on other threads, as the model's is the slow one. */
final class Conveyor implements OutputHandler, AutoCloseable {
    /** More than a core caches: writing over what five other cores still hold is slow. */
    private static final int BATCH_BYTES = 8 << 20;

    private static final int REQUEST = -1;

    private static final int CHANNEL = 0;
    private static final int KEY = 4;
    private static final int SEQUENCE = 8;
    private static final int LENGTH = 16;
    private static final int MESSAGE = 20;

    private final List<Lane> lanes;
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private UnsafeBuffer filling = new UnsafeBuffer(new byte[BATCH_BYTES]);
    private UnsafeBuffer emptying = new UnsafeBuffer(new byte[BATCH_BYTES]);
    private CompletableFuture<Void> emptied = CompletableFuture.completedFuture(null);
    private int position;

    private interface Receiver {
        void onMessage(long sequence, int key, DirectBuffer message);
    }

    /** Every lane goes through the whole of each batch, and takes what is of its channels. */
    private record Lane(IntPredicate channels, Receiver receiver) {
        Lane(Channel channel, Receiver receiver) {
            this(ordinal -> ordinal == channel.ordinal(), receiver);
        }

        void unload(DirectBuffer batch, int end) {
            UnsafeBuffer message = new UnsafeBuffer(0, 0);
            for (int at = 0; at < end; at += MESSAGE + batch.getInt(at + LENGTH)) {
                if (channels.test(batch.getInt(at + CHANNEL))) {
                    message.wrap(batch, at + MESSAGE, batch.getInt(at + LENGTH));
                    receiver.onMessage(batch.getLong(at + SEQUENCE), batch.getInt(at + KEY), message);
                }
            }
        }
    }

    Conveyor(Expected expected) {
        lanes = List.of(
                new Lane(channel -> channel == REQUEST, expected::onRequest),
                new Lane(Channel.RESPONSE, expected::onResponse),
                new Lane(Channel.FEED, expected::onFeed),
                new Lane(Channel.CLEARING, expected::onReport),
                new Lane(channel -> channel != REQUEST, expected.executions::expect));
    }

    void onRequest(long sequence, int sessionId, DirectBuffer payload, int offset, int length) {
        load(REQUEST, sessionId, sequence, payload, offset, length);
    }

    @Override
    public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        load(channel.ordinal(), key, message.getLong(offset + Messages.SEQUENCE), message, offset, length);
    }

    /** Returns once everything has arrived. */
    void drain() {
        handOver();
        emptied.join();
    }

    @Override
    public void close() {
        threads.shutdown();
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
        emptied = CompletableFuture.allOf(lanes.stream()
                .map(lane -> CompletableFuture.runAsync(() -> lane.unload(batch, end), threads))
                .toArray(CompletableFuture<?>[]::new));
    }
}
