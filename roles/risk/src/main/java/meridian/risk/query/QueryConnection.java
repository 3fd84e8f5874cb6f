package meridian.risk.query;

import java.util.concurrent.TimeUnit;
import meridian.core.Core;
import meridian.core.view.AccountView;
import meridian.platform.net.Link;
import meridian.protocol.sbe.AccountQueryDecoder;
import meridian.protocol.sbe.QueryAnsweredEncoder;
import meridian.protocol.sbe.QueryRefusedEncoder;
import meridian.protocol.sbe.ReferenceQueryDecoder;
import meridian.protocol.sbe.RefusalReason;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.VenueQueryDecoder;
import meridian.protocol.soup.MalformedPacketException;
import meridian.replica.serve.Answer;
import meridian.replica.serve.ClientServer;
import meridian.replica.serve.SoupConnection;
import org.agrona.DirectBuffer;

/** One client of the risk role. Each answer is read from the core at a single sequence number, which it carries. */
public final class QueryConnection extends SoupConnection {
    private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** So that one client cannot keep the replica from following the sequence. */
    private static final long QUERY_SPACING_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    private final Core core;
    private boolean waiting;
    private long waitingSinceNanos;
    private long nextQueryAtNanos;

    public QueryConnection(ClientServer server, Link link) {
        super(server, link);
        core = replica.core();
        nextQueryAtNanos = replica.node().clock().nanoTime();
    }

    @Override
    protected boolean onRequest(int templateId, DirectBuffer request, long nowNanos) throws MalformedPacketException {
        // Every query begins with the fields of this one.
        ReferenceQueryDecoder query = decode(new ReferenceQueryDecoder(), request);
        if (!waiting) {
            waiting = true;
            waitingSinceNanos = nowNanos;
        }
        boolean behind = core.sequence() < query.minSequence();
        if (nowNanos - nextQueryAtNanos < 0 || (behind && nowNanos - waitingSinceNanos < MAX_WAIT_NANOS)) {
            return false;
        }
        waiting = false;
        nextQueryAtNanos = nowNanos + QUERY_SPACING_NANOS;

        Answer answer = new Answer(replica);
        RefusalReason refusal = behind ? RefusalReason.Behind : report(templateId, request, new Reports(core, answer));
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
        answer(answer);
        return true;
    }

    /** Returns why not, or null. */
    private RefusalReason report(int templateId, DirectBuffer request, Reports reports)
            throws MalformedPacketException {
        boolean operator = session().kind() == SessionKind.Operator;
        switch (templateId) {
            case AccountQueryDecoder.TEMPLATE_ID -> {
                int asked = decode(new AccountQueryDecoder(), request).accountId();
                int accountId = asked == 0 ? session().accountId() : asked;
                // Permission comes first, or the refusal would tell which accounts exist.
                if (!operator && accountId != session().accountId()) {
                    return RefusalReason.NotPermitted;
                }
                AccountView account = core.account(accountId);
                if (account == null) {
                    return RefusalReason.UnknownAccount;
                }
                reports.account(account);
            }
            case ReferenceQueryDecoder.TEMPLATE_ID -> reports.referenceData();
            case VenueQueryDecoder.TEMPLATE_ID -> {
                if (!operator) {
                    return RefusalReason.NotPermitted;
                }
                reports.venue();
            }
            default -> throw new MalformedPacketException("risk takes only queries");
        }
        return null;
    }
}
