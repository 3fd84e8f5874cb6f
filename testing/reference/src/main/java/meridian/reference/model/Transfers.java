package meridian.reference.model;

import static meridian.reference.model.Rejection.require;
import static meridian.reference.model.Rejection.requireAtMost;

import java.util.HashMap;
import java.util.Map;
import meridian.protocol.sbe.ChangeCause;
import meridian.protocol.sbe.DepositDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.FreezeWithdrawalsDecoder;
import meridian.protocol.sbe.FundInsuranceDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.WithdrawDecoder;
import org.agrona.collections.Long2ObjectHashMap;

/** Money that enters and leaves the venue (sections 8 and 9). */
final class Transfers {
    private static final long MAX_SUPPLY = 1_000_000_000_000_000_000L;
    private static final int FEE_BALANCE = 0;

    private final Venue venue;
    private final Outputs outputs;
    private final Map<Long, Contents> contentsByReference = new Long2ObjectHashMap<>();
    private final Map<Appearance, Long> referencesByAppearance = new HashMap<>();

    record Contents(int template, int accountId, int assetId, long amount) {}

    private record Appearance(Contents contents, String skeleton) {}

    Transfers(Venue venue, Outputs outputs) {
        this.venue = venue;
        this.outputs = outputs;
    }

    void deposit(DepositDecoder request) {
        Reference reference = Reference.of(request.reference(), request::referenceText);
        Contents contents =
                new Contents(request.sbeTemplateId(), request.accountId(), request.assetId(), request.amount());
        checkReference(reference, contents);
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
    }

    void fundInsurance(FundInsuranceDecoder request) {
        Reference reference = Reference.of(request.reference(), request::referenceText);
        Contents contents = new Contents(request.sbeTemplateId(), 0, 0, request.amount());
        checkReference(reference, contents);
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
        Contents none = new Contents(WithdrawDecoder.TEMPLATE_ID, 0, 0, 0);
        Contents earlier = contentsByReference.get(reference.number());
        require(!none.equals(earlier), RejectReason.DuplicateReference);
        require(earlier == null, RejectReason.ReferenceConflict);
        Holds.requireConfirmedAccess(venue);
        venue.memory.check(counts -> counts.transfers++);
        rememberCorrection(reference.number(), WithdrawDecoder.TEMPLATE_ID);
    }

    void withdraw(WithdrawDecoder request) {
        Reference reference = Reference.of(request.reference(), request::referenceText);
        if (venue.finalVersion >= 6 && request.amount() == 0 && reference.text().startsWith("hold:")) {
            close(reference);
            return;
        }
        Contents contents =
                new Contents(request.sbeTemplateId(), request.accountId(), request.assetId(), request.amount());
        checkReference(reference, contents);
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

    private void checkReference(Reference reference, Contents contents) {
        venue.countIf(reference.hasText() && !reference.isValid(), Case.REFERENCE_TEXT_REFUSED);
        require(reference.isValid(), RejectReason.InvalidField);
        Contents earlier = contentsByReference.get(reference.number());
        require(!contents.equals(earlier), RejectReason.DuplicateReference);
        require(earlier == null, RejectReason.ReferenceConflict);
        if (venue.version >= 6 && contents.template == WithdrawDecoder.TEMPLATE_ID) {
            Contents twin = contentsByReference.get(reference.twin().number());
            require(twin == null || twin.template != WithdrawDecoder.TEMPLATE_ID, RejectReason.ReferenceConflict);
        }
        checkNotSimilar(reference.skeleton(), contents);
        Reference likeness = likeness(reference, contents);
        checkNotSimilar(likeness.skeleton(), contents);
        for (String day : Days.of(likeness, venue)) {
            venue.count(Case.REFERENCE_READ_AS_A_DATE);
            checkNotSimilar(day, contents);
        }
        venue.memory.check(counts -> count(counts, likeness, contents));
    }

    /** The reference whose skeleton, cut form and days count. */
    private Reference likeness(Reference reference, Contents contents) {
        boolean isHold = venue.version >= 6
                && contents.template == WithdrawDecoder.TEMPLATE_ID
                && reference.text().startsWith("hold:");
        return isHold && reference.twin().isValid() ? reference.twin() : reference;
    }

    private void checkNotSimilar(String skeleton, Contents contents) {
        Long similar = referencesByAppearance.get(new Appearance(contents, skeleton));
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
        Reference reference = likeness(given, contents);
        if (reference.hasText()) {
            venue.count(Case.TRANSFER_WITH_TEXT);
            referencesByAppearance.put(new Appearance(contents, reference.skeleton()), number);
        }
        venue.memory.apply(counts -> count(counts, reference, contents));
        Days.of(reference, venue).forEach(day -> referencesByAppearance.put(new Appearance(contents, day), number));
        if (reference.cutSkeleton() != null) {
            referencesByAppearance.putIfAbsent(new Appearance(contents, reference.cutSkeleton()), number);
        }
    }

    private void count(Memory.Counts counts, Reference reference, Contents contents) {
        counts.transfers++;
        counts.transferTexts += reference.hasText() ? 1 : 0;
        counts.transferTexts += Days.of(reference, venue).size();
        String cut = reference.cutSkeleton();
        counts.transferTexts +=
                cut != null && !referencesByAppearance.containsKey(new Appearance(contents, cut)) ? 1 : 0;
    }

    private static void addSupply(Asset asset, long amount) {
        require(amount > 0, RejectReason.InvalidField);
        require(amount <= MAX_SUPPLY - asset.supply, RejectReason.SupplyLimit);
        asset.supply += amount;
    }
}
