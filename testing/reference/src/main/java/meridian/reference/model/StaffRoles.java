package meridian.reference.model;

import static meridian.reference.model.Rejection.require;

import meridian.protocol.sbe.ActivateDecoder;
import meridian.protocol.sbe.AmendAccountDecoder;
import meridian.protocol.sbe.AmendInstrumentDecoder;
import meridian.protocol.sbe.AmendSessionDecoder;
import meridian.protocol.sbe.BlockAccountDecoder;
import meridian.protocol.sbe.ChangeCredentialDecoder;
import meridian.protocol.sbe.DepositDecoder;
import meridian.protocol.sbe.DisableSessionDecoder;
import meridian.protocol.sbe.FinaliseVersionDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.FreezeWithdrawalsDecoder;
import meridian.protocol.sbe.FundInsuranceDecoder;
import meridian.protocol.sbe.IndexPriceDecoder;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.ListAssetDecoder;
import meridian.protocol.sbe.ListInstrumentDecoder;
import meridian.protocol.sbe.OpenAccountDecoder;
import meridian.protocol.sbe.OpenClearingSessionDecoder;
import meridian.protocol.sbe.OpenSessionDecoder;
import meridian.protocol.sbe.OpenSubAccountDecoder;
import meridian.protocol.sbe.PrepareRollbackDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.ReverseDepositDecoder;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.SetAccountTierDecoder;
import meridian.protocol.sbe.SetBackstopDecoder;
import meridian.protocol.sbe.SetCapacityDecoder;
import meridian.protocol.sbe.SetFeeTierDecoder;
import meridian.protocol.sbe.SetFeedsDecoder;
import meridian.protocol.sbe.SetInstrumentStatusDecoder;
import meridian.protocol.sbe.SetLimitsDecoder;
import meridian.protocol.sbe.SetPositionLimitDecoder;
import meridian.protocol.sbe.SetRetentionDecoder;
import meridian.protocol.sbe.SetRolesDecoder;
import meridian.protocol.sbe.SetSenderCompIdDecoder;
import meridian.protocol.sbe.SetVersionDecoder;
import meridian.protocol.sbe.SetWitnessDecoder;
import meridian.protocol.sbe.StartAuctionDecoder;
import meridian.protocol.sbe.WithdrawDecoder;
import org.agrona.sbe.MessageDecoderFlyweight;

/** Section 18: which requests an Operator may send. */
final class StaffRoles {
    private static final int CUSTODY = 1;
    private static final int MARKETS = 2;
    private static final int MEMBERS = 4;
    private static final int SUPERVISION = 8;
    private static final int PLATFORM = 16;
    private static final int ALL = 31;

    private final Venue venue;

    StaffRoles(Venue venue) {
        this.venue = venue;
    }

    void set(Session sender, SetRolesDecoder request) {
        venue.requireFinal(4);
        Session session = venue.session(request.sessionId());
        require(session.kind == SessionKind.Operator, RejectReason.UnknownSession);
        require(request.roles() <= ALL && session != sender, RejectReason.InvalidField);
        session.roles = request.roles();
    }

    void check(Session sender, MessageDecoderFlyweight request) {
        if (sender.roles != 0) {
            venue.check(
                    (sender.roles & rolesThatMay(sender, request)) != 0,
                    RejectReason.NotPermitted,
                    Case.REQUEST_OUTSIDE_ROLES);
            venue.count(Case.REQUEST_WITHIN_ROLES);
        }
    }

    private int rolesThatMay(Session sender, MessageDecoderFlyweight request) {
        if (request instanceof WithdrawDecoder withdrawal) {
            return withdrawal.accountId() == 0 ? 0 : CUSTODY;
        }
        if (request instanceof SetInstrumentStatusDecoder change) {
            return change.status() == InstrumentStatus.Delisted ? MARKETS : MARKETS | SUPERVISION;
        }
        if (request instanceof OpenSessionDecoder opening) {
            return isStaff(opening.kind()) ? 0 : MEMBERS;
        }
        if (request instanceof AmendSessionDecoder amendment) {
            return isStaff(amendment.sessionId()) ? 0 : MEMBERS;
        }
        if (request instanceof ChangeCredentialDecoder change) {
            return change.sessionId() == sender.id ? ALL : isStaff(change.sessionId()) ? 0 : MEMBERS;
        }
        if (request instanceof DisableSessionDecoder change) {
            Session named = venue.sessions.get(change.sessionId());
            boolean enablesKey = venue.version >= 5 && change.disabled() == Flag.No && named != null && named.isKey;
            return isStaff(change.sessionId()) ? 0 : enablesKey ? MEMBERS : MEMBERS | SUPERVISION;
        }
        return switch (request.sbeTemplateId()) {
            case DepositDecoder.TEMPLATE_ID, ReverseDepositDecoder.TEMPLATE_ID, FundInsuranceDecoder.TEMPLATE_ID ->
                CUSTODY;
            case ListAssetDecoder.TEMPLATE_ID,
                    ListInstrumentDecoder.TEMPLATE_ID,
                    AmendInstrumentDecoder.TEMPLATE_ID,
                    SetFeedsDecoder.TEMPLATE_ID,
                    SetLimitsDecoder.TEMPLATE_ID,
                    IndexPriceDecoder.TEMPLATE_ID,
                    SetFeeTierDecoder.TEMPLATE_ID -> MARKETS;
            case StartAuctionDecoder.TEMPLATE_ID -> MARKETS | SUPERVISION;
            case OpenAccountDecoder.TEMPLATE_ID,
                    OpenSubAccountDecoder.TEMPLATE_ID,
                    AmendAccountDecoder.TEMPLATE_ID,
                    SetAccountTierDecoder.TEMPLATE_ID,
                    SetBackstopDecoder.TEMPLATE_ID,
                    OpenClearingSessionDecoder.TEMPLATE_ID,
                    SetSenderCompIdDecoder.TEMPLATE_ID -> MEMBERS;
            case BlockAccountDecoder.TEMPLATE_ID,
                    SetPositionLimitDecoder.TEMPLATE_ID,
                    FreezeWithdrawalsDecoder.TEMPLATE_ID -> SUPERVISION;
            case ActivateDecoder.TEMPLATE_ID,
                    SetVersionDecoder.TEMPLATE_ID,
                    PrepareRollbackDecoder.TEMPLATE_ID,
                    FinaliseVersionDecoder.TEMPLATE_ID,
                    SetWitnessDecoder.TEMPLATE_ID,
                    SetCapacityDecoder.TEMPLATE_ID,
                    SetRetentionDecoder.TEMPLATE_ID -> PLATFORM;
            default -> 0;
        };
    }

    private boolean isStaff(int sessionId) {
        return venue.sessions.containsKey(sessionId) && isStaff(venue.session(sessionId).kind);
    }

    private static boolean isStaff(SessionKind kind) {
        return kind == SessionKind.Operator || kind == SessionKind.PriceFeed;
    }
}
