package meridian.stream.relay;

import meridian.stream.StreamTail.AttestationHandler;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.broadcast.BroadcastReceiver;
import org.agrona.concurrent.broadcast.BroadcastTransmitter;

/** Attestations on their way through a {@link LiveFile}. A reader that is lapped misses some; newer ones will do. */
final class Attestations {
    private static final int TYPE = 1;
    private static final int SEQUENCE = 0;
    private static final int CHAIN = 8;
    private static final int WITNESS = 16;
    private static final int BYTES = 20;
    private static final int MOST_PER_POLL = 1024;

    private Attestations() {}

    static AttestationHandler writer(LiveFile live) {
        BroadcastTransmitter transmitter = new BroadcastTransmitter(live.attestations());
        UnsafeBuffer message = new UnsafeBuffer(new byte[BYTES]);
        return (witnessId, sequence, chain) -> {
            message.putLong(SEQUENCE, sequence);
            message.putLong(CHAIN, chain);
            message.putInt(WITNESS, witnessId);
            transmitter.transmit(TYPE, message, 0, BYTES);
        };
    }

    static int poll(BroadcastReceiver receiver, AttestationHandler handler) {
        int received = 0;
        while (received < MOST_PER_POLL && receiver.receiveNext()) {
            DirectBuffer buffer = receiver.buffer();
            int offset = receiver.offset();
            int type = receiver.typeId();
            long sequence = buffer.getLong(offset + SEQUENCE);
            long chain = buffer.getLong(offset + CHAIN);
            int witnessId = buffer.getInt(offset + WITNESS);
            received++;
            if (receiver.validate() && type == TYPE) {
                handler.onAttestation(witnessId, sequence, chain);
            }
        }
        return received;
    }
}
