package meridian.reference.model;

import static meridian.reference.model.Rejection.require;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import meridian.protocol.sbe.DepositDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.WithdrawDecoder;

/** The steps of a held withdrawal, and the losses that its money repays (docs/rules/transfers.md). There are none until version 7 is final. */
final class HoldSteps {
    private static final Pattern STEP = Pattern.compile("(held|end|void):(\\d{6}):(.+)");

    private static final class Debt {
        final long sequence;
        long amount;

        Debt(long sequence, long amount) {
            this.sequence = sequence;
            this.amount = amount;
        }
    }

    private record Debtor(Account head, int assetId) {
        static Debtor of(Account account, int assetId) {
            return new Debtor(account.parent == null ? account : account.parent, assetId);
        }
    }

    private final Venue venue;
    private final LongFunction<Transfers.Contents> transfers;
    private final Set<Long> reserved = new HashSet<>();
    private final Map<Long, Long> sequencesOfWithdrawals = new HashMap<>();
    private final Map<Debtor, List<Debt>> debts = new HashMap<>();

    HoldSteps(Venue venue, LongFunction<Transfers.Contents> transfers) {
        this.venue = venue;
        this.transfers = transfers;
    }

    boolean isStep(Reference reference) {
        return venue.finalVersion >= 7 && STEP.matcher(reference.text()).matches();
    }

    boolean isReserved(long number) {
        return reserved.contains(number);
    }

    /** Empty unless the transfer is a hold. */
    List<Long> numbersToReserve(Reference reference, Transfers.Contents contents) {
        boolean isHold = venue.finalVersion >= 7
                && contents.template() == WithdrawDecoder.TEMPLATE_ID
                && contents.amount() > 0
                && reference.text().startsWith("hold:");
        return !isHold
                ? List.of()
                : Stream.of("held", "end", "void")
                        .map(step -> "%s:%06d:%s"
                                .formatted(
                                        step,
                                        contents.accountId(),
                                        reference.twin().text()))
                        .map(text -> new Reference(0, text).number())
                        .toList();
    }

    void onCarriedOut(Reference reference, Transfers.Contents contents) {
        reserved.addAll(numbersToReserve(reference, contents));
        if (venue.finalVersion >= 7 && contents.template() == WithdrawDecoder.TEMPLATE_ID) {
            sequencesOfWithdrawals.put(reference.number(), venue.sequence);
        }
    }

    void checkStep(Reference reference, Transfers.Contents contents) {
        Step step = Step.of(reference);
        venue.check(
                new Transfers.Contents(
                                WithdrawDecoder.TEMPLATE_ID, step.accountId, contents.assetId(), contents.amount())
                        .equals(transfers.apply(step.holdNumber)),
                RejectReason.InvalidField,
                Case.STEP_WITHOUT_ITS_HOLD);
        boolean deposits = contents.template() == DepositDecoder.TEMPLATE_ID;
        boolean withdraws = contents.template() == WithdrawDecoder.TEMPLATE_ID;
        boolean ownAccount = contents.accountId() == step.accountId;
        require(
                switch (step.name) {
                    case "held" -> deposits && !ownAccount;
                    case "end" -> ownAccount ? deposits : withdraws;
                    default -> withdraws && !ownAccount;
                },
                RejectReason.InvalidField);
        require(
                !withdraws
                        || !step.name.equals("end")
                        || debtsOf(step, contents.assetId()).isEmpty(),
                RejectReason.LossUnpaid);
        venue.count(Case.STEP_OF_A_HOLD);
    }

    void onLoss(Account account, int assetId, long amount) {
        debts.computeIfAbsent(Debtor.of(account, assetId), first -> new ArrayList<>())
                .add(new Debt(venue.sequence, amount));
    }

    /** For a deposit that has been carried out. Returns what it repays. */
    long repay(Reference reference, Transfers.Contents deposit) {
        long left = deposit.amount();
        if (isStep(reference) && Step.of(reference).name.equals("end")) {
            for (Debt debt : debtsOf(Step.of(reference), deposit.assetId())) {
                long part = Math.min(left, debt.amount);
                debt.amount -= part;
                left -= part;
            }
        }
        return deposit.amount() - left;
    }

    private List<Debt> debtsOf(Step step, int assetId) {
        Account account = venue.accounts.get(step.accountId);
        long heldAt = sequencesOfWithdrawals.getOrDefault(step.holdNumber, 0L);
        return account == null
                ? List.of()
                : debts.getOrDefault(Debtor.of(account, assetId), List.of()).stream()
                        .filter(debt -> debt.amount > 0 && debt.sequence > heldAt)
                        .toList();
    }

    private record Step(String name, int accountId, long holdNumber) {
        static Step of(Reference reference) {
            Matcher parts = STEP.matcher(reference.text());
            require(parts.matches(), RejectReason.InvalidField);
            return new Step(
                    parts.group(1),
                    Integer.parseInt(parts.group(2)),
                    new Reference(0, "hold:" + parts.group(3)).number());
        }
    }
}
