package meridian.frontend.orders;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.util.stream.IntStream;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.ListInstrumentDecoder;
import meridian.protocol.sbe.SetFeedsDecoder;
import meridian.protocol.sbe.SetVersionDecoder;
import meridian.protocol.version.ClusterVersions;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Operators' requests that can cost traders money, and that cores must go on accepting because stored sequences have them. Only the
 * sequence rejects, so each is changed into one that every core does reject, with a true reason.
 */
final class UnsafeRequests {
    private final boolean allowsFewerFeeds;
    private final UnsafeBuffer copy = new UnsafeBuffer(new byte[Envelope.MAX_REQUEST_BYTES]);
    private int length;

    /** @param allowsFewerFeeds for a venue on trial, whose tests and benchmarks price a book from one session */
    UnsafeRequests(boolean allowsFewerFeeds) {
        this.allowsFewerFeeds = allowsFewerFeeds;
    }

    /** Returns a copy at offset 0. */
    DirectBuffer defused(DirectBuffer request, int offset, int requestLength) {
        length = requestLength;
        copy.putBytes(0, request, offset, length);
        int cargo = Envelope.cargoOffset(copy, 0, length);
        int body = cargo + Envelope.HEADER_BYTES;
        switch (Envelope.templateId(copy, cargo)) {
            case SetVersionDecoder.TEMPLATE_ID ->
                guardVersionThree(body + SetVersionDecoder.clusterVersionEncodingOffset());
            case ListInstrumentDecoder.TEMPLATE_ID ->
                demandThreeFeeds(body + ListInstrumentDecoder.allowFewerFeedsEncodingOffset());
            case SetFeedsDecoder.TEMPLATE_ID -> {
                if (namesAFeed(body + SetFeedsDecoder.feedsEncodingOffset())) {
                    demandThreeFeeds(body + SetFeedsDecoder.allowFewerFeedsEncodingOffset());
                }
            }
            default -> {}
        }
        return copy;
    }

    /** Going back to version 3 ends protections and cancel timers without a word, so its sender must have checked for those. */
    private void guardVersionThree(int field) {
        int wanted = field + Short.BYTES <= length ? copy.getShort(field, LITTLE_ENDIAN) : 0;
        if (wanted == ClusterVersions.FIRST || wanted == ClusterVersions.FIRST_ONCE_CHECKED) {
            copy.putShort(field, (short) (wanted == ClusterVersions.FIRST ? 0 : ClusterVersions.FIRST), LITTLE_ENDIAN);
        }
    }

    /** A book with none takes only closing orders, so it is safe. */
    private boolean namesAFeed(int field) {
        return IntStream.range(field, field + SetFeedsDecoder.feedsEncodingLength())
                .anyMatch(at -> copy.getByte(at) != 0);
    }

    private void demandThreeFeeds(int field) {
        if (!allowsFewerFeeds && field < length && copy.getByte(field) == Flag.Yes.value()) {
            copy.putByte(field, (byte) Flag.No.value());
        }
    }
}
