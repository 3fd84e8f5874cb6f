package meridian.delivery.orders;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import meridian.protocol.Envelope;
import meridian.protocol.MessageText;
import meridian.protocol.sbe.ListAssetDecoder;
import meridian.protocol.sbe.MassQuoteDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class WasteTest {
    /** They come before the operators' in the schema. A mass quote's length depends on its entries. */
    static IntStream tradersRequests() {
        return IntStream.range(1, ListAssetDecoder.TEMPLATE_ID)
                .filter(templateId -> templateId != MassQuoteDecoder.TEMPLATE_ID
                        && !MessageText.nameOf(request(templateId), 0).startsWith("Template"));
    }

    @ParameterizedTest
    @MethodSource("tradersRequests")
    void onlyWhatLiesBeyondARequestsFieldsIsPadding(int templateId) throws ReflectiveOperationException {
        UnsafeBuffer request = request(templateId);
        String name = MessageText.nameOf(request, 0);
        int length = Envelope.HEADER_BYTES
                + Class.forName("meridian.protocol.sbe." + name + "Decoder")
                        .getField("BLOCK_LENGTH")
                        .getInt(null);

        assertThat(Waste.unitsOfPadding(request, 0, length, false)).as(name).isZero();
        assertThat(Waste.unitsOfPadding(request, 0, request.capacity(), false))
                .as(name)
                .isPositive();
    }

    private static UnsafeBuffer request(int templateId) {
        UnsafeBuffer request = new UnsafeBuffer(new byte[Envelope.MAX_REQUEST_BYTES]);
        new MessageHeaderEncoder().wrap(request, 0).templateId(templateId);
        return request;
    }
}
