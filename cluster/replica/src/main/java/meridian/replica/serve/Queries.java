package meridian.replica.serve;

import java.util.Set;
import meridian.core.Core;
import meridian.core.view.AccountView;
import meridian.core.view.SessionView;
import meridian.delivery.Question;
import meridian.delivery.topics.Query;
import meridian.protocol.sbe.AccountQueryDecoder;
import meridian.protocol.sbe.QueryAnsweredEncoder;
import meridian.protocol.sbe.QueryRefusedEncoder;
import meridian.protocol.sbe.ReferenceQueryDecoder;
import meridian.protocol.sbe.RefusalReason;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.SessionQueryDecoder;
import meridian.protocol.sbe.TransferQueryDecoder;
import meridian.protocol.sbe.VenueQueryDecoder;
import meridian.protocol.soup.Packets;
import meridian.replica.serve.PasswordChecks.Result;
import org.agrona.concurrent.UnsafeBuffer;

/** Answers the queries that front ends pass on. Each answer is read from the core at a single record, whose number it carries. */
public final class Queries {
    private static final Set<Integer> OPERATORS_QUERIES =
            Set.of(SessionQueryDecoder.TEMPLATE_ID, TransferQueryDecoder.TEMPLATE_ID, VenueQueryDecoder.TEMPLATE_ID);

    private static final int ACCOUNT_MICROS = 2;
    private static final int LISTING_MICROS = 100;

    private record Found(SessionView session, Packets answer) {}

    private final FrontEnds frontEnds;
    private final PacedLooks accounts;
    private final PacedLooks listings;
    private final PacedLooks operators;

    /**
     * The role polls the lines of looks. A listing costs as much as fifty accounts, and anybody may ask for one.
     *
     * @param operators a line of their own, since commands ask for reference data first, and traders must not be able to hold up a halt
     */
    public Queries(FrontEnds frontEnds, PacedLooks accounts, PacedLooks listings, PacedLooks operators) {
        this.frontEnds = frontEnds;
        this.accounts = accounts;
        this.listings = listings;
        this.operators = operators;
    }

    public void onQuestion(Question question) {
        Query query = Query.decode(question.body());
        boolean ofAccount = query.templateId() == AccountQueryDecoder.TEMPLATE_ID;
        PacedLooks looks = query.ofOperator() ? operators : ofAccount ? accounts : listings;
        looks.add(question, ofAccount ? ACCOUNT_MICROS : LISTING_MICROS, core -> look(core, query), found -> {
            SessionView session = found.session();
            Result password = frontEnds.compare(question, query.claim(), session, () -> onQuestion(question));
            if (password == Result.LATER) {
                return null;
            }
            boolean holds = password == Result.RIGHT && !session.disabled();
            return new UnsafeBuffer(
                    found.answer().bytes(), 0, holds ? found.answer().length() : 0);
        });
    }

    private static Found look(Core core, Query query) {
        SessionView session = core.session(query.claim().sessionId());
        Packets answer = new Packets(256);
        RefusalReason refusal =
                session == null ? RefusalReason.NotPermitted : report(core, session, query, new Reports(core, answer));
        if (refusal == null) {
            answer.add(new QueryAnsweredEncoder())
                    .sequence(core.sequence())
                    .time(core.timeNanos())
                    .queryId(query.queryId());
        } else {
            answer.add(new QueryRefusedEncoder())
                    .sequence(core.sequence())
                    .time(core.timeNanos())
                    .queryId(query.queryId())
                    .reason(refusal);
        }
        return new Found(session, answer);
    }

    private static boolean clears(Core core, SessionView session, AccountView account) {
        return account != null && core.firmOf(session.id()).id() == account.clearingSessionId();
    }

    /** Returns why not, or null. */
    private static RefusalReason report(Core core, SessionView session, Query query, Reports reports) {
        boolean operator = session.kind() == SessionKind.Operator;
        if (query.templateId() == AccountQueryDecoder.TEMPLATE_ID) {
            int accountId = query.subjectId() == 0 ? session.accountId() : (int) query.subjectId();
            boolean mayKnow = operator || accountId == session.accountId();
            AccountView account = mayKnow || session.kind() == SessionKind.Clearing ? core.account(accountId) : null;
            // Permission comes first, or the refusal would tell which accounts exist.
            if (!mayKnow && !clears(core, session, account)) {
                return RefusalReason.NotPermitted;
            }
            if (account == null) {
                return RefusalReason.UnknownAccount;
            }
            reports.account(account);
        } else if (query.templateId() == ReferenceQueryDecoder.TEMPLATE_ID) {
            reports.referenceData();
        } else if (!OPERATORS_QUERIES.contains(query.templateId())) {
            return RefusalReason.UnknownQuery;
        } else if (!operator) {
            return RefusalReason.NotPermitted;
        } else if (query.templateId() == SessionQueryDecoder.TEMPLATE_ID) {
            SessionView subject = core.session((int) query.subjectId());
            if (subject == null) {
                return RefusalReason.InvalidField;
            }
            reports.session(subject);
        } else if (query.templateId() == TransferQueryDecoder.TEMPLATE_ID) {
            reports.transfer(query.subjectId());
        } else {
            reports.venue();
        }
        return null;
    }
}
