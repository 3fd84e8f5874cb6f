package meridian.replica.serve;

import java.util.Set;
import meridian.core.Core;
import meridian.core.view.SessionView;
import meridian.delivery.Question;
import meridian.delivery.topics.Query;
import meridian.delivery.topics.WholeQuery;
import meridian.protocol.sbe.AccountQueryDecoder;
import meridian.protocol.sbe.ApiKeysQueryDecoder;
import meridian.protocol.sbe.MarginQueryDecoder;
import meridian.protocol.sbe.OrderQueryDecoder;
import meridian.protocol.sbe.OrdersQueryDecoder;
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
    private static final Set<Integer> OPERATORS_QUERIES = Set.of(
            SessionQueryDecoder.TEMPLATE_ID,
            MarginQueryDecoder.TEMPLATE_ID,
            TransferQueryDecoder.TEMPLATE_ID,
            VenueQueryDecoder.TEMPLATE_ID);

    private static final int ACCOUNT_MICROS = 2;
    private static final int SHORT_LIST_MICROS = 10;
    private static final int LISTING_MICROS = 100;
    private static final int VISITS_PER_MICRO = 5;

    private record Found(SessionView session, Packets answer, long visits) {}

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
        WholeQuery whole = question.topic() == WholeQuery.TOPIC
                ? WholeQuery.decode(question.body())
                : new WholeQuery(Query.decode(question.body()), new UnsafeBuffer());
        Query query = whole.query();
        boolean ofAccount = query.templateId() == AccountQueryDecoder.TEMPLATE_ID
                || query.templateId() == OrderQueryDecoder.TEMPLATE_ID;
        boolean isUsuallyShort = query.templateId() == OrdersQueryDecoder.TEMPLATE_ID
                || query.templateId() == ApiKeysQueryDecoder.TEMPLATE_ID;
        int micros = ofAccount ? ACCOUNT_MICROS : isUsuallyShort ? SHORT_LIST_MICROS : LISTING_MICROS;
        PacedLooks looks = query.ofOperator() ? operators : ofAccount ? accounts : listings;
        looks.add(question, micros, core -> look(core, whole), found -> {
            if (!ofAccount) {
                looks.charge((int) (found.visits() / VISITS_PER_MICRO));
            }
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

    private static Found look(Core core, WholeQuery whole) {
        Query query = whole.query();
        long visitsBefore = core.visits();
        SessionView session = core.session(query.claim().sessionId());
        Packets answer = new Packets(256);
        RefusalReason refusal =
                session == null ? RefusalReason.NotPermitted : report(core, session, whole, new Reports(core, answer));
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
        long sessionsRead = refusal == null ? sessionsReadFor(core, session, query) : 0;
        return new Found(session, answer, core.visits() - visitsBefore + sessionsRead * VISITS_PER_MICRO);
    }

    /** The core does not count these among its visits. */
    private static int sessionsReadFor(Core core, SessionView asker, Query query) {
        int accountId = query.subjectId() == 0 ? asker.accountId() : (int) query.subjectId();
        return query.templateId() == ApiKeysQueryDecoder.TEMPLATE_ID ? core.sessionIdsOf(accountId).length : 0;
    }

    private static boolean isAboutOwnSession(Query query) {
        return query.templateId() == SessionQueryDecoder.TEMPLATE_ID
                && query.subjectId() == query.claim().sessionId();
    }

    /** Returns why not, or null. */
    private static RefusalReason report(Core core, SessionView session, WholeQuery whole, Reports reports) {
        Query query = whole.query();
        boolean operator = session.kind() == SessionKind.Operator;
        if (AccountQueries.TEMPLATES.contains(query.templateId())) {
            return new AccountQueries(core, session, reports).answer(whole);
        } else if (query.templateId() == ReferenceQueryDecoder.TEMPLATE_ID) {
            reports.referenceData();
        } else if (!OPERATORS_QUERIES.contains(query.templateId())) {
            return RefusalReason.UnknownQuery;
        } else if (!operator && !isAboutOwnSession(query)) {
            return RefusalReason.NotPermitted;
        } else if (query.templateId() == SessionQueryDecoder.TEMPLATE_ID) {
            SessionView subject = core.session((int) query.subjectId());
            if (subject == null) {
                return RefusalReason.InvalidField;
            }
            reports.session(subject);
        } else if (query.templateId() == TransferQueryDecoder.TEMPLATE_ID) {
            reports.transfer(query.subjectId());
        } else if (query.templateId() == MarginQueryDecoder.TEMPLATE_ID) {
            return reports.endangered(whole.as(new MarginQueryDecoder()));
        } else {
            reports.venue();
        }
        return null;
    }
}
