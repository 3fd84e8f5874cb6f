package meridian.history.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import meridian.core.Core;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.BalanceChangedEncoder;
import meridian.protocol.sbe.BustTradeEncoder;
import meridian.protocol.sbe.ChangeCause;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.MoveFundsEncoder;
import meridian.protocol.sbe.SessionKind;
import meridian.reference.generate.SequenceGenerator;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Money that a correction moves although no request names it. Generated venues hardly ever get that far. */
class CorrectionRowsTest {
    private static final int RELATIVE = 777;

    private Core core;
    private final Batch batch = new Batch(0);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final UnsafeBuffer request = new UnsafeBuffer(new byte[256]);
    private int session;
    private int account;

    @BeforeEach
    void aTraderHasATradeBusted() {
        SequenceGenerator generator = new SequenceGenerator(1, false, Set.of(), this::apply);
        core = new Core(generator);
        generator.generateUpTo(1_000);
        session = IntStream.range(1, 1_000)
                .filter(id -> core.session(id) != null && core.session(id).kind() == SessionKind.Trader)
                .findFirst()
                .orElseThrow();
        account = core.session(session).accountId();
        Envelope.begin(new BustTradeEncoder(), header, request, 0);
    }

    @Test
    void aRepaymentToTheFundIsBookedAndItsPaymentIsNotBookedTwice() {
        balanceChanges(ChangeCause.InsurancePayment, 70);
        balanceChanges(ChangeCause.InsurancePayment, -50);

        assertThat(transfers())
                .containsExactly("[InsurancePayment, %d, %d, 1, 50]".formatted(account, VenueAccount.INSURANCE.id()));
    }

    @Test
    void whatIsGatheredFromARelativeIsBookedOnce() {
        balanceChanges(ChangeCause.SubAccountTransfer, -50);
        balanceChanges(ChangeCause.SubAccountTransfer, 50);

        assertThat(transfers()).containsExactly("[SubAccountTransfer, %d, %d, 1, 50]".formatted(RELATIVE, account));
    }

    @Test
    void anOrdinaryMoveIsLeftToItsRequest() {
        Envelope.begin(new MoveFundsEncoder(), header, request, 0);

        balanceChanges(ChangeCause.SubAccountTransfer, 50);

        assertThat(transfers()).isEmpty();
    }

    private void apply(
            long sequence, long time, RecordKind kind, int writer, DirectBuffer payload, int offset, int length) {
        core.onRecord(sequence, time, kind, writer, payload, offset, length);
    }

    private void balanceChanges(ChangeCause cause, long amount) {
        UnsafeBuffer response = new UnsafeBuffer(new byte[256]);
        Envelope.begin(new BalanceChangedEncoder(), header, response, 0)
                .assetId((short) 1)
                .cause(cause)
                .isCopy(Flag.No)
                .amount(amount)
                .reference(RELATIVE);
        new TradeRows(core).onBalanceChanged(batch, session, response, 0, request);
    }

    /** The kind, from, to, asset and amount of each. */
    private List<String> transfers() {
        Rows rows = batch.tables().get(Table.TRANSFERS);
        return IntStream.range(0, rows == null ? 0 : rows.count())
                .mapToObj(row -> Arrays.toString(Arrays.copyOfRange(rows.values(row), 2, 7)))
                .toList();
    }
}
