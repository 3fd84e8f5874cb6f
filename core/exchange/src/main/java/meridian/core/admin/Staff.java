package meridian.core.admin;

import static meridian.protocol.StaffRole.CUSTODY;
import static meridian.protocol.StaffRole.MARKETS;
import static meridian.protocol.StaffRole.MEMBERS;
import static meridian.protocol.StaffRole.PLATFORM;
import static meridian.protocol.StaffRole.SUPERVISION;

import java.util.EnumSet;
import meridian.core.state.Logins;
import meridian.core.state.Session;
import meridian.core.state.State;
import meridian.core.state.Version;
import meridian.core.wire.Input;
import meridian.protocol.StaffRole;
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

/** Which Operator may send which request. One that no role lists is for administrators alone. */
public final class Staff {
    private static final int ADMINISTRATOR = 0;
    private static final int ANY_ROLE = StaffRole.bits(EnumSet.allOf(StaffRole.class));

    private final Input input;
    private final Version version;
    private final Logins logins;
    private final Session named;
    private final WithdrawDecoder withdraw;
    private final SetInstrumentStatusDecoder setStatus;
    private final OpenSessionDecoder openSession;
    private final DisableSessionDecoder disable;

    /** {@code AmendSession} and {@code DisableSession} name their session in the same place. */
    private final ChangeCredentialDecoder change;

    public Staff(Input input, State state) {
        this.input = input;
        version = state.version;
        logins = state.logins;
        named = new Session(state.sessions);
        withdraw = input.bind(new WithdrawDecoder()::wrap);
        setStatus = input.bind(new SetInstrumentStatusDecoder()::wrap);
        openSession = input.bind(new OpenSessionDecoder()::wrap);
        disable = input.bind(new DisableSessionDecoder()::wrap);
        change = input.bind(new ChangeCredentialDecoder()::wrap);
    }

    /** For a request whose block is whole, and that the sender's kind may send. */
    public boolean permits(Session sender) {
        int roles = sender.kind() == SessionKind.Operator ? logins.roles(sender.id()) : ADMINISTRATOR;
        return roles == ADMINISTRATOR || (roles & rolesThatMaySend(sender.id())) != 0;
    }

    public RejectReason onSetRoles(int sender, SetRolesDecoder request) {
        if (version.finalised() < 4) {
            return RejectReason.FeatureNotActive;
        }
        if (!named.find(request.sessionId()) || named.kind() != SessionKind.Operator) {
            return RejectReason.UnknownSession;
        }
        if (request.roles() > ANY_ROLE || request.sessionId() == sender) {
            return RejectReason.InvalidField;
        }
        logins.setRoles(request.sessionId(), request.roles());
        return null;
    }

    private int rolesThatMaySend(int sender) {
        return switch (input.templateId()) {
            case DepositDecoder.TEMPLATE_ID, ReverseDepositDecoder.TEMPLATE_ID, FundInsuranceDecoder.TEMPLATE_ID ->
                CUSTODY.bit;
            case WithdrawDecoder.TEMPLATE_ID ->
                withdraw.accountId() == Treasury.FEE_ACCOUNT ? ADMINISTRATOR : CUSTODY.bit;
            case ListAssetDecoder.TEMPLATE_ID,
                    ListInstrumentDecoder.TEMPLATE_ID,
                    AmendInstrumentDecoder.TEMPLATE_ID,
                    SetFeedsDecoder.TEMPLATE_ID,
                    SetLimitsDecoder.TEMPLATE_ID,
                    IndexPriceDecoder.TEMPLATE_ID,
                    SetFeeTierDecoder.TEMPLATE_ID -> MARKETS.bit;
            case StartAuctionDecoder.TEMPLATE_ID -> MARKETS.bit | SUPERVISION.bit;
            case SetInstrumentStatusDecoder.TEMPLATE_ID ->
                setStatus.status() == InstrumentStatus.Delisted ? MARKETS.bit : MARKETS.bit | SUPERVISION.bit;
            case OpenAccountDecoder.TEMPLATE_ID,
                    OpenSubAccountDecoder.TEMPLATE_ID,
                    AmendAccountDecoder.TEMPLATE_ID,
                    SetAccountTierDecoder.TEMPLATE_ID,
                    SetBackstopDecoder.TEMPLATE_ID,
                    OpenClearingSessionDecoder.TEMPLATE_ID,
                    SetSenderCompIdDecoder.TEMPLATE_ID -> MEMBERS.bit;
            case OpenSessionDecoder.TEMPLATE_ID -> runsTheVenue(openSession.kind()) ? ADMINISTRATOR : MEMBERS.bit;
            case AmendSessionDecoder.TEMPLATE_ID -> ifForAMember(MEMBERS.bit);
            case ChangeCredentialDecoder.TEMPLATE_ID ->
                change.sessionId() == sender ? ANY_ROLE : ifForAMember(MEMBERS.bit);
            case DisableSessionDecoder.TEMPLATE_ID ->
                ifForAMember(revivesAKey() ? MEMBERS.bit : MEMBERS.bit | SUPERVISION.bit);
            case BlockAccountDecoder.TEMPLATE_ID,
                    SetPositionLimitDecoder.TEMPLATE_ID,
                    FreezeWithdrawalsDecoder.TEMPLATE_ID -> SUPERVISION.bit;
            case ActivateDecoder.TEMPLATE_ID,
                    SetVersionDecoder.TEMPLATE_ID,
                    PrepareRollbackDecoder.TEMPLATE_ID,
                    FinaliseVersionDecoder.TEMPLATE_ID,
                    SetWitnessDecoder.TEMPLATE_ID,
                    SetCapacityDecoder.TEMPLATE_ID,
                    SetRetentionDecoder.TEMPLATE_ID -> PLATFORM.bit;
            default -> ADMINISTRATOR;
        };
    }

    /** A key's secret cannot be changed, so to enable one again is to give access to whoever has had it. */
    private boolean revivesAKey() {
        return version.active() >= 5
                && disable.disabled() == Flag.No
                && named.find(disable.sessionId())
                && logins.keyNonce(named.id()) != 0;
    }

    /** Whoever could set another operator's password would have that one's roles. */
    private int ifForAMember(int roles) {
        return named.find(change.sessionId()) && runsTheVenue(named.kind()) ? ADMINISTRATOR : roles;
    }

    private static boolean runsTheVenue(SessionKind kind) {
        return kind == SessionKind.Operator || kind == SessionKind.PriceFeed;
    }
}
