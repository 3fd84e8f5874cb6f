package meridian.core.admin;

import static meridian.core.state.SimilarTransfers.NO_SHAPE;

import java.util.ArrayList;
import java.util.List;
import meridian.core.state.State;
import meridian.core.state.Transfer;
import meridian.core.state.Transfers;
import meridian.protocol.ReferenceText;
import meridian.protocol.sbe.TransferKind;

/** The forms in which one new transfer's reference may have come before, or may come again: retyped, cut or read as a date. */
final class Lookalikes {
    private record Form(String text, long shape) {}

    private final State state;
    private final Transfer transfer;
    private final Form given;
    /** What somebody retypes of a hold is the reference that the back office was given. */
    private final Form written;

    private final List<Form> days;
    private final List<Form> toRemember = new ArrayList<>();

    /** @param text empty if the transfer has only a number */
    Lookalikes(State state, Transfer transfer, String text, long number) {
        this.state = state;
        this.transfer = transfer;
        given = formOf(text.isEmpty() ? Long.toString(number) : text);
        boolean isHold = hasTwin() && text.startsWith(ReferenceText.HOLD) && ReferenceText.flaw(twin()) == null;
        written = isHold ? formOf(twin()) : given;
        long shapeOfDays = hasShapes() ? SpreadsheetDays.shapeOf(written.text()) : NO_SHAPE;
        days = text.isEmpty() || state.version.active() < 5
                ? List.of()
                : SpreadsheetDays.of(written.text(), state.venue.nowNanos()).stream()
                        .map(day -> new Form(day, shapeOfDays))
                        .toList();
        if (!text.isEmpty()) {
            toRemember.add(written);
        }
        String cut = ReferenceText.cutBySpreadsheet(written.text());
        if (cut != null && state.similarTransfers.find(transfer, cut, NO_SHAPE) == 0) {
            toRemember.add(new Form(cut, NO_SHAPE));
        }
        toRemember.addAll(days);
    }

    private boolean hasShapes() {
        return state.version.finalised() >= 7;
    }

    private Form formOf(String text) {
        return new Form(text, hasShapes() ? ReferenceText.breaks(text) : NO_SHAPE);
    }

    private boolean hasTwin() {
        return transfer.kind() == TransferKind.Withdrawal && state.version.active() >= 6;
    }

    /** The back office debits a withdrawal that it holds under a reference of its own, and the same one must not be debited by hand too. */
    private String twin() {
        return given.text().startsWith(ReferenceText.HOLD)
                ? given.text().substring(ReferenceText.HOLD.length())
                : ReferenceText.HOLD + given.text();
    }

    boolean isTwinWithdrawn() {
        Transfers.Entry earlier = hasTwin() ? state.transfers.find(ReferenceText.number(twin())) : null;
        return earlier != null && earlier.transfer().kind() == TransferKind.Withdrawal;
    }

    /** Its result is any other number, or whatever a cell holds, so no copy of it could be recognised. */
    boolean isFormula() {
        return state.version.active() >= 7 && ReferenceText.isFormula(written.text());
    }

    /** The reference of an earlier transfer that this one may repeat, or 0. */
    long findEarlier() {
        long found = find(given);
        if (found == 0 && !written.equals(given)) {
            found = find(written);
        }
        for (int index = 0; index < days.size() && found == 0; index++) {
            found = findOfDay(days.get(index));
        }
        return found;
    }

    /** A migrated venue's counter may have passed through the number of every day, so unknown contents do not count here. */
    private long findOfDay(Form day) {
        long found = find(day);
        return found != 0 && state.transfers.find(found).transfer().equals(transfer) ? found : 0;
    }

    /** A number looks like its digits. One with unknown contents may have been this very transfer. */
    private long find(Form form) {
        long ofText = state.similarTransfers.find(transfer, form.text(), form.shape());
        if (ofText != 0) {
            return ofText;
        }
        String skeleton = ReferenceText.skeleton(form.text());
        long ofSkeleton = skeleton.isEmpty() ? 0 : ReferenceText.number(skeleton);
        Transfers.Entry earlier = state.transfers.find(ofSkeleton);
        boolean mayBeSame = earlier != null
                && (earlier.transfer().kind() == TransferKind.Unknown
                        || earlier.transfer().equals(transfer));
        return mayBeSame ? ofSkeleton : 0;
    }

    int count() {
        return toRemember.size();
    }

    void remember(long reference) {
        toRemember.forEach(form -> state.similarTransfers.remember(transfer, form.text(), form.shape(), reference));
    }
}
