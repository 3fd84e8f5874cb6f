package meridian.reference.model;

import static meridian.reference.model.Rejection.require;
import static meridian.reference.model.Rejection.requireAtMost;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.sbe.ChangeCause;
import meridian.protocol.sbe.DepositDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.FreezeWithdrawalsDecoder;
import meridian.protocol.sbe.FundInsuranceDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.ReverseDepositDecoder;
import meridian.protocol.sbe.WithdrawDecoder;
import org.agrona.collections.Long2ObjectHashMap;

/** Money that enters and leaves the venue (sections 8 and 9). */
final class Transfers {
    private static final long MAX_SUPPLY = 1_000_000_000_000_000_000L;
    private static final int FEE_BALANCE = 0;

    private final Venue venue;
    private final Outputs outputs;
    private final Map<Long, Contents> contentsByReference = new Long2ObjectHashMap<>();
    /** Oldest first. */
    private final Map<Appearance, List<Alike>> referencesByAppearance = new HashMap<>();

    final HoldSteps steps;

    record Contents(int template, int accountId, int assetId, long amount) {}

    private record Appearance(Contents contents, String skeleton) {}

    private record Alike(long number, Shape shape) {}

    Transfers(Venue venue, Outputs outputs) {
        this.venue = venue;
        this.outputs = outputs;
        steps = new HoldSteps(venue, this::contents);
    }

    void deposit(DepositDecoder request) {
        Reference reference = Reference.of(request.reference(), request::referenceText);
        Contents contents =
                new Contents(request.sbeTemplateId(), request.accountId(), request.assetId(), request.amount());
        checkReference(reference, contents, request.unless());
        boolean toFees = request.accountId() == FEE_BALANCE && venue.finalVersion >= 6;
        Account account = toFees ? null : venue.account(request.accountId());
        addSupply(venue.asset(request.assetId()), request.amount());
        if (toFees) {
            venue.asset(request.assetId()).fees += request.amount();
        } else {
            venue.credit(account, request.assetId(), request.amount());
            outputs.balanceChanged(
                    account, request.assetId(), ChangeCause.Deposit, request.amount(), reference.number());
        }
        remember(reference, contents);
        long repaid = steps.repay(reference, contents);
        if (repaid > 0) {
            venue.count(Case.CANCEL_REPAYS_A_LOSS);
            venue.credit(account, request.assetId(), -repaid);
            venue.asset(request.assetId()).fees += repaid;
            outputs.balanceChanged(account, request.assetId(), ChangeCause.ReversalLoss, -repaid, reference.number());
            rememberCorrection(-reference.number(), ReverseDepositDecoder.TEMPLATE_ID);
        }
    }

    void fundInsurance(FundInsuranceDecoder request) {
        Reference reference = Reference.of(request.reference(), request::referenceText);
        Contents contents = new Contents(request.sbeTemplateId(), 0, 0, request.amount());
        checkReference(reference, contents, 0);
        addSupply(venue.asset(Numbers.MARGIN_ASSET), request.amount());
        venue.insuranceFund += request.amount();
        remember(reference, contents);
    }

    void freeze(FreezeWithdrawalsDecoder request) {
        Account account = request.accountId() == 0 ? null : venue.account(request.accountId());
        require(Numbers.isKnown(request.frozen()), RejectReason.InvalidField);
        if (account == null) {
            venue.withdrawalsFrozen = request.frozen() == Flag.Yes;
        } else {
            account.withdrawalsFrozen = request.frozen() == Flag.Yes;
        }
    }

    private void close(Reference reference) {
        require(reference.isValid(), RejectReason.InvalidField);
        requireNotReserved(reference);
        Contents none = new Contents(WithdrawDecoder.TEMPLATE_ID, 0, 0, 0);
        Contents earlier = contentsByReference.get(reference.number());
        require(!none.equals(earlier), RejectReason.DuplicateReference);
        require(earlier == null, RejectReason.ReferenceConflict);
        if (reference.hasText()) {
            Holds.requireConfirmedAccess(venue);
        }
        venue.memory.check(counts -> counts.transfers++);
        venue.countIf(!reference.hasText(), Case.NUMBER_CLOSED);
        rememberCorrection(reference.number(), WithdrawDecoder.TEMPLATE_ID);
    }

    void withdraw(WithdrawDecoder request) {
        Reference reference = Reference.of(request.reference(), request::referenceText);
        boolean canBeClosed = reference.hasText()
                ? venue.finalVersion >= 6 && reference.text().startsWith("hold:")
                : venue.finalVersion >= 7 && reference.given() > 0;
        if (canBeClosed && request.amount() == 0) {
            close(reference);
            return;
        }
        Contents contents =
                new Contents(request.sbeTemplateId(), request.accountId(), request.assetId(), request.amount());
        checkReference(reference, contents, request.unless());
        Account account = request.accountId() == FEE_BALANCE ? null : venue.account(request.accountId());
        Asset asset = venue.asset(request.assetId());
        long amount = request.amount();
        require(amount > 0, RejectReason.InvalidField);
        Holds.requireConfirmedAccess(venue);
        require(!venue.withdrawalsFrozen, RejectReason.WithdrawalsFrozen);
        venue.backstop.requireNotTheFunds(account);
        require(account == null || !account.withdrawalsFrozen, RejectReason.WithdrawalsFrozen);
        if (account != null && asset.id == Numbers.MARGIN_ASSET) {
            venue.check(!account.isUnpriced(venue), RejectReason.StaleIndex, Case.UNPRICED_WITHDRAWAL);
        }
        requireAtMost(amount, account == null ? asset.fees : account.free(asset.id), RejectReason.InsufficientFunds);
        if (asset.id == Numbers.MARGIN_ASSET && account == null) {
            venue.check(amount <= venue.cover(), RejectReason.VenueShortfall, Case.FEE_WITHDRAWAL_BEYOND_COVER);
        } else {
            Case refused =
                    asset.id == Numbers.MARGIN_ASSET ? Case.WITHDRAWAL_WITHOUT_COVER : Case.OTHER_ASSET_WITHOUT_COVER;
            venue.check(venue.cover() >= 0, RejectReason.VenueShortfall, refused);
        }

        asset.supply -= amount;
        if (account == null) {
            asset.fees -= amount;
        } else {
            venue.credit(account, asset.id, -amount);
            outputs.balanceChanged(account, asset.id, ChangeCause.Withdrawal, -amount, reference.number());
        }
        remember(reference, contents);
    }

    /** Null if no transfer has that number. */
    Contents contents(long number) {
        return contentsByReference.get(number);
    }

    void rememberCorrection(long number, int template) {
        contentsByReference.put(number, new Contents(template, 0, 0, 0));
        venue.memory.apply(counts -> counts.transfers++);
    }

    void requireUnused(long unless) {
        require(unless == 0 || !contentsByReference.containsKey(unless), RejectReason.AlreadyRefused);
    }

    private void requireNotReserved(Reference reference) {
        venue.check(
                steps.isStep(reference) || !steps.isReserved(reference.number()),
                RejectReason.ReferenceConflict,
                Case.RESERVED_NUMBER_REFUSED);
    }

    private void checkReference(Reference reference, Contents contents, long unless) {
        venue.countIf(reference.hasText() && !reference.isValid(), Case.REFERENCE_TEXT_REFUSED);
        require(reference.isValid(), RejectReason.InvalidField);
        requireNotReserved(reference);
        Contents earlier = contentsByReference.get(reference.number());
        require(!contents.equals(earlier), RejectReason.DuplicateReference);
        require(earlier == null, RejectReason.ReferenceConflict);
        requireUnused(unless);
        if (steps.isStep(reference)) {
            steps.checkStep(reference, contents);
            venue.memory.check(counts -> counts.transfers++);
            return;
        }
        if (venue.version >= 6 && contents.template == WithdrawDecoder.TEMPLATE_ID) {
            Contents twin = contentsByReference.get(reference.twin().number());
            require(twin == null || twin.template != WithdrawDecoder.TEMPLATE_ID, RejectReason.ReferenceConflict);
        }
        List<Long> toReserve = steps.numbersToReserve(reference, contents);
        require(toReserve.stream().noneMatch(contentsByReference::containsKey), RejectReason.ReferenceConflict);
        checkNotSimilar(reference.skeleton(), Shape.ofText(reference.text()), contents);
        Reference likeness = likeness(reference, contents);
        checkNotSimilar(likeness.skeleton(), Shape.ofText(likeness.text()), contents);
        for (String day : Days.of(likeness, venue)) {
            venue.count(Case.REFERENCE_READ_AS_A_DATE);
            checkNotSimilar(day, Shape.ofDays(likeness.text()), contents);
        }
        venue.check(
                venue.version < 7 || !likeness.isFormula(), RejectReason.FormulaAsReference, Case.FORMULA_AS_REFERENCE);
        venue.memory.check(counts -> count(counts, likeness, contents, toReserve.size()));
    }

    /** The reference whose skeleton, cut form and days count. */
    private Reference likeness(Reference reference, Contents contents) {
        boolean isHold = venue.version >= 6
                && contents.template == WithdrawDecoder.TEMPLATE_ID
                && reference.text().startsWith("hold:");
        return isHold && reference.twin().isValid() ? reference.twin() : reference;
    }

    private void checkNotSimilar(String skeleton, Shape shape, Contents contents) {
        List<Alike> earlier = referencesByAppearance.getOrDefault(new Appearance(contents, skeleton), List.of());
        Long similar = earlier.stream()
                .filter(each -> each.shape.isLike(shape))
                .map(Alike::number)
                .findFirst()
                .orElse(null);
        venue.countIf(similar == null && !earlier.isEmpty(), Case.SAME_SKELETON_OF_ANOTHER_SHAPE);
        long ofSkeleton = new Reference(0, skeleton).number();
        if (similar == null && contents.equals(contentsByReference.get(ofSkeleton))) {
            similar = ofSkeleton;
        }
        if (similar != null) {
            throw new Rejection(RejectReason.SimilarReference, similar);
        }
    }

    private void remember(Reference given, Contents contents) {
        long number = given.number();
        contentsByReference.put(number, contents);
        steps.onCarriedOut(given, contents);
        if (steps.isStep(given)) {
            venue.memory.apply(counts -> counts.transfers++);
            return;
        }
        Reference reference = likeness(given, contents);
        if (reference.hasText()) {
            venue.count(Case.TRANSFER_WITH_TEXT);
            appearAs(contents, reference.skeleton(), number, Shape.ofText(reference.text()));
        }
        venue.memory.apply(counts -> count(
                counts,
                reference,
                contents,
                steps.numbersToReserve(given, contents).size()));
        Days.of(reference, venue).forEach(day -> appearAs(contents, day, number, Shape.ofDays(reference.text())));
        if (hasNewCutForm(reference, contents)) {
            appearAs(contents, reference.cutSkeleton(), number, Shape.EMPTY);
        }
    }

    private void appearAs(Contents contents, String skeleton, long number, Shape shape) {
        referencesByAppearance
                .computeIfAbsent(new Appearance(contents, skeleton), first -> new ArrayList<>(1))
                .add(new Alike(number, venue.finalVersion >= 7 ? shape : Shape.EMPTY));
    }

    private boolean hasNewCutForm(Reference reference, Contents contents) {
        String cut = reference.cutSkeleton();
        return cut != null && !referencesByAppearance.containsKey(new Appearance(contents, cut));
    }

    private void count(Memory.Counts counts, Reference reference, Contents contents, int reserved) {
        counts.transfers += 1 + reserved;
        counts.transferTexts += reference.hasText() ? 1 : 0;
        counts.transferTexts += Days.of(reference, venue).size();
        counts.transferTexts += hasNewCutForm(reference, contents) ? 1 : 0;
    }

    private static void addSupply(Asset asset, long amount) {
        require(amount > 0, RejectReason.InvalidField);
        require(amount <= MAX_SUPPLY - asset.supply, RejectReason.SupplyLimit);
        asset.supply += amount;
    }
}
