package meridian.client;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.BustTradeEncoder;
import meridian.protocol.sbe.DepositEncoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.ReverseDepositEncoder;
import meridian.protocol.sbe.WithdrawEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** See {@link OperatorRequests#unless}. */
final class ConditionalRequests extends OperatorRequests {
    private final OperatorRequests sender;
    private final long unless;

    ConditionalRequests(OperatorRequests sender, long unless) {
        this.sender = sender;
        this.unless = unless;
    }

    @Override
    public void awaitOutcomes(Duration timeout) {
        sender.awaitOutcomes(timeout);
    }

    @Override
    protected CompletableFuture<Response.Done> call(Consumer<UnsafeBuffer> encode) {
        return sender.call(encode.andThen(request -> {
            int offset = switch (Envelope.templateId(request, 0)) {
                case DepositEncoder.TEMPLATE_ID -> DepositEncoder.unlessEncodingOffset();
                case WithdrawEncoder.TEMPLATE_ID -> WithdrawEncoder.unlessEncodingOffset();
                case ReverseDepositEncoder.TEMPLATE_ID -> ReverseDepositEncoder.unlessEncodingOffset();
                case BustTradeEncoder.TEMPLATE_ID -> BustTradeEncoder.unlessEncodingOffset();
                default ->
                    throw new IllegalArgumentException(
                            "only a deposit, a withdrawal or a correction can have a condition");
            };
            request.putLong(Envelope.HEADER_BYTES + offset, unless, LITTLE_ENDIAN);
            int written = new MessageHeaderDecoder().wrap(request, 0).blockLength();
            new MessageHeaderEncoder().wrap(request, 0).blockLength(Math.max(written, offset + Long.BYTES));
        }));
    }
}
