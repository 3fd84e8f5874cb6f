package meridian.reference.model;

import static meridian.reference.model.Rejection.require;

import meridian.protocol.sbe.DepositDecoder;
import meridian.protocol.sbe.FundInsuranceDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.WithdrawDecoder;
import org.agrona.collections.LongHashSet;

/** Money that enters and leaves the venue (sections 8 and 9). */
final class Transfers {
    private static final long MAX_SUPPLY = 1_000_000_000_000_000_000L;
    private static final int FEE_BALANCE = 0;

    private final Venue venue;
    private final LongHashSet references = new LongHashSet();

    Transfers(Venue venue) {
        this.venue = venue;
    }

    void deposit(DepositDecoder request) {
        checkReference(request.reference());
        Account account = venue.account(request.accountId());
        addSupply(venue.asset(request.assetId()), request.amount());
        venue.credit(account, request.assetId(), request.amount());
        remember(request.reference());
    }

    void fundInsurance(FundInsuranceDecoder request) {
        checkReference(request.reference());
        addSupply(venue.asset(Numbers.MARGIN_ASSET), request.amount());
        venue.insuranceFund += request.amount();
        remember(request.reference());
    }

    void withdraw(WithdrawDecoder request) {
        checkReference(request.reference());
        Account account = request.accountId() == FEE_BALANCE ? null : venue.account(request.accountId());
        Asset asset = venue.asset(request.assetId());
        long amount = request.amount();
        require(amount > 0, RejectReason.InvalidField);
        if (account != null && asset.id == Numbers.MARGIN_ASSET) {
            venue.check(!account.isUnpriced(venue.nowNanos), RejectReason.StaleIndex, Case.UNPRICED_WITHDRAWAL);
        }
        require(amount <= (account == null ? asset.fees : account.free(asset.id)), RejectReason.InsufficientFunds);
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
        }
        remember(request.reference());
    }

    private void checkReference(long reference) {
        require(reference > 0, RejectReason.InvalidField);
        require(!references.contains(reference), RejectReason.DuplicateReference);
        venue.memory.check(counts -> counts.transfers++);
    }

    private void remember(long reference) {
        references.add(reference);
        venue.memory.apply(counts -> counts.transfers++);
    }

    private static void addSupply(Asset asset, long amount) {
        require(amount > 0, RejectReason.InvalidField);
        require(amount <= MAX_SUPPLY - asset.supply, RejectReason.SupplyLimit);
        asset.supply += amount;
    }
}
