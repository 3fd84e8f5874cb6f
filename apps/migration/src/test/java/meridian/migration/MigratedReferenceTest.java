package meridian.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import meridian.core.Core;
import meridian.migration.format6.SnapshotContents;
import meridian.protocol.MessageText;
import meridian.protocol.RecordKind;
import meridian.protocol.ReferenceText;
import meridian.protocol.sbe.DepositEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.TransferKind;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class MigratedReferenceTest {
    private static final String USED_BY_THE_EXAMPLE = "example 1";

    @Test
    void itStaysUsedAndIsNotSaidToHaveDoneAnythingInParticular() throws IOException {
        List<String> outputs = new ArrayList<>();
        Tables state;
        try (InputStream snapshot = getClass().getResourceAsStream("format-6.snapshot")) {
            state = SnapshotContents.tables(snapshot);
        }
        StateSteps.apply(state);
        Core core = Core.of(
                state,
                0,
                (channel, key, number, message, offset, length) ->
                        outputs.add(MessageText.describe(message, offset, length)));
        UnsafeBuffer deposit =
                new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + DepositEncoder.BLOCK_LENGTH]);
        new DepositEncoder()
                .wrapAndApplyHeader(deposit, 0, new MessageHeaderEncoder())
                .accountId(11)
                .assetId((short) 1)
                .amount(5)
                .referenceText(USED_BY_THE_EXAMPLE);

        core.onRecord(core.sequence() + 1, core.timeNanos(), RecordKind.REQUEST, 1, deposit, 0, deposit.capacity());

        assertThat(outputs).singleElement().asString().contains("Rejected", "ReferenceContentsUnknown");
        assertThat(core.transfer(ReferenceText.number(USED_BY_THE_EXAMPLE))
                        .transfer()
                        .kind())
                .isEqualTo(TransferKind.Unknown);
    }
}
