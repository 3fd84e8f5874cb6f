package meridian.reference.check;

import meridian.protocol.sbe.BookView;
import meridian.protocol.sbe.ConflatedLevelsDecoder;
import meridian.protocol.sbe.SnapshotEndDecoder;
import meridian.protocol.sbe.SnapshotEntryDecoder;
import meridian.protocol.sbe.SnapshotStartDecoder;
import meridian.protocol.sbe.SubscribedDecoder;
import meridian.protocol.sbe.SubscriptionRefusedDecoder;
import meridian.reference.record.Recorder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Records one subscription to one book in a few bytes: a fingerprint for each snapshot, and a sum of hashes for each run of
 * consecutive messages. Give it every message as it comes off the wire. A gap or a repeat starts a new run, so it shows.
 * Conflated levels are recorded as a hash of each message.
 */
public final class FeedDigest {
    /** So that a violation can say roughly where the wrong message is. */
    private static final int MAX_RUN = 4_096;

    private final Recorder recorder;
    private final int subscriberId;
    private final Stamp stamp = new Stamp();
    private final UnsafeBuffer message = new UnsafeBuffer(0, 0);
    private final SnapshotEntryDecoder entry = new SnapshotEntryDecoder();
    private long fingerprint;
    private long firstNumber;
    private int count;
    private long sum;

    /** @param subscriberId different for each subscription */
    public FeedDigest(Recorder recorder, int subscriberId, int instrumentId, BookView view) {
        this.recorder = recorder;
        this.subscriberId = subscriberId;
        recorder.digestSubscribed(subscriberId, instrumentId, view.value());
    }

    public void onReceived(DirectBuffer buffer, int offset, int length) {
        message.wrap(buffer, offset, length);
        switch (Messages.template(message)) {
            case SubscribedDecoder.TEMPLATE_ID, SubscriptionRefusedDecoder.TEMPLATE_ID -> {}
            case SnapshotStartDecoder.TEMPLATE_ID -> fingerprint = 0;
            case SnapshotEntryDecoder.TEMPLATE_ID -> {
                Messages.read(entry, message);
                fingerprint += entry.quantity() * Stamp.mix(entry.orderId(), entry.sideRaw(), entry.price());
            }
            case SnapshotEndDecoder.TEMPLATE_ID -> {
                flush();
                recorder.digestOfSnapshot(subscriberId, Messages.feedNumber(message), fingerprint);
            }
            case ConflatedLevelsDecoder.TEMPLATE_ID ->
                recorder.digestOfLevels(
                        subscriberId,
                        Messages.feedNumber(message),
                        stamp.hashOfLevels(message),
                        message.getLong(Messages.SEQUENCE),
                        message.getLong(Messages.TIME));
            default -> add(Messages.feedNumber(message));
        }
    }

    /** Call it before the recorder is closed. */
    public void flush() {
        if (count > 0) {
            recorder.digestOfRun(subscriberId, firstNumber, firstNumber + count - 1, sum);
        }
        count = 0;
        sum = 0;
    }

    private void add(long number) {
        if (count == MAX_RUN || number != firstNumber + count) {
            flush();
        }
        firstNumber = number - count++;
        sum += stamp.hash(message);
    }
}
