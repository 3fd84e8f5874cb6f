package meridian.history.rows;

import java.util.function.Supplier;
import meridian.core.Core;
import meridian.core.state.Transfer;
import meridian.protocol.Envelope;
import meridian.protocol.ReferenceText;
import meridian.protocol.sbe.ChangeCause;
import meridian.protocol.sbe.DepositDecoder;
import meridian.protocol.sbe.FundInsuranceDecoder;
import meridian.protocol.sbe.ListAssetDecoder;
import meridian.protocol.sbe.ListInstrumentDecoder;
import meridian.protocol.sbe.MoveFundsDecoder;
import meridian.protocol.sbe.ReverseDepositDecoder;
import meridian.protocol.sbe.TransferKind;
import meridian.protocol.sbe.WithdrawDecoder;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** The rows for an operator's request, or a trader's transfer, that has been carried out. Its outcome does not say what it was. */
final class OperatorRows {
    private final Core core;

    OperatorRows(Core core) {
        this.core = core;
    }

    void onDone(Batch batch, DirectBuffer request) {
        switch (Envelope.templateId(request, 0)) {
            case ListAssetDecoder.TEMPLATE_ID -> {
                var listing = read(new ListAssetDecoder(), request);
                StateRows.addAsset(batch, core.asset(listing.assetId()));
            }
            case ListInstrumentDecoder.TEMPLATE_ID -> {
                var listing = read(new ListInstrumentDecoder(), request);
                StateRows.addInstrument(
                        batch, core.instrument(listing.instrumentId()).listing());
            }
            case DepositDecoder.TEMPLATE_ID -> {
                var deposit = read(new DepositDecoder(), request);
                addTransfer(batch, deposit.reference(), deposit::referenceText);
                if (deposit.reference() == 0) {
                    addRepayment(batch, deposit.referenceText());
                }
            }
            case WithdrawDecoder.TEMPLATE_ID -> {
                var withdrawal = read(new WithdrawDecoder(), request);
                if (withdrawal.amount() != 0) { // One of 0 only closes a reference.
                    addTransfer(batch, withdrawal.reference(), withdrawal::referenceText);
                }
            }
            case FundInsuranceDecoder.TEMPLATE_ID -> {
                var payment = read(new FundInsuranceDecoder(), request);
                addTransfer(batch, payment.reference(), payment::referenceText);
            }
            case ReverseDepositDecoder.TEMPLATE_ID -> addReversal(batch, read(new ReverseDepositDecoder(), request));
            case MoveFundsDecoder.TEMPLATE_ID -> {
                var move = read(new MoveFundsDecoder(), request);
                batch.transfer(
                                ChangeCause.SubAccountTransfer.name(),
                                move.fromAccountId(),
                                move.toAccountId(),
                                move.assetId(),
                                move.amount())
                        .addNulls(1);
            }
            default -> {}
        }
    }

    /** The core ignores the version in a request's header, so this must too. */
    static <T extends MessageDecoderFlyweight> T read(T decoder, DirectBuffer request) {
        decoder.wrap(request, Envelope.HEADER_BYTES, decoder.sbeBlockLength(), decoder.sbeSchemaVersion());
        return decoder;
    }

    private void addReversal(Batch batch, ReverseDepositDecoder request) {
        String reference = request.reference() == 0 ? request.referenceText() : Long.toString(request.reference());
        long number = request.reference() == 0 ? ReferenceText.number(reference) : request.reference();
        Transfer deposit = core.transfer(number).transfer();
        long loss = core.transfer(ReferenceText.ofReversal(number)).transfer().amount();
        if (loss > 0) {
            batch.transfer(
                            ChangeCause.ReversalLoss.name(),
                            VenueAccount.FEES.id(),
                            deposit.accountId(),
                            deposit.assetId(),
                            loss)
                    .add(reference);
        }
        batch.transfer(
                        ChangeCause.DepositReversal.name(),
                        deposit.accountId(),
                        VenueAccount.CUSTODY.id(),
                        deposit.assetId(),
                        deposit.amount())
                .add(reference);
    }

    /** The cancel of a hold can make up for a reversal's loss. */
    private void addRepayment(Batch batch, String reference) {
        var entry = core.transfer(ReferenceText.ofRepayment(ReferenceText.number(reference)));
        if (entry != null) {
            Transfer repaid = entry.transfer();
            batch.transfer(
                            ChangeCause.ReversalLoss.name(),
                            repaid.accountId(),
                            VenueAccount.FEES.id(),
                            repaid.assetId(),
                            repaid.amount())
                    .add(reference);
        }
    }

    /** A request with a number need not have the field for a text. */
    private void addTransfer(Batch batch, long number, Supplier<String> text) {
        Transfer transfer = core.transfer(number == 0 ? ReferenceText.number(text.get()) : number)
                .transfer();
        int custody = VenueAccount.CUSTODY.id();
        int accountId =
                transfer.kind() == TransferKind.FundInsurance ? VenueAccount.INSURANCE.id() : transfer.accountId();
        boolean leaves = transfer.kind() == TransferKind.Withdrawal;
        batch.transfer(
                        transfer.kind().name(),
                        leaves ? accountId : custody,
                        leaves ? custody : accountId,
                        transfer.assetId(),
                        transfer.amount())
                .add(number == 0 ? text.get() : Long.toString(number));
    }
}
