package meridian.frontend.queries;

import static java.util.concurrent.TimeUnit.SECONDS;

import meridian.frontend.common.ClientQueries;
import meridian.frontend.common.FrontEnd;
import meridian.frontend.common.SoupConnection;
import meridian.platform.net.Link;
import meridian.protocol.soup.MalformedPacketException;
import org.agrona.DirectBuffer;

/** One client that makes only queries. */
final class QueryConnection extends SoupConnection {
    /** Every query checks the login too. This is so that connections made with an old password cannot keep an account's places. */
    private static final long ACCESS_CHECK_INTERVAL_NANOS = SECONDS.toNanos(2);

    private final ClientQueries queries;
    private long checkedAtNanos;

    QueryConnection(FrontEnd frontEnd, Link link) {
        super(frontEnd, link);
        queries = new ClientQueries(this, frontEnd);
        checkedAtNanos = frontEnd.clock().nanoTime();
    }

    @Override
    protected boolean onRequest(int templateId, DirectBuffer request, long nowNanos) throws MalformedPacketException {
        if (queries.awaitsAnswer()) {
            return false;
        }
        boolean served = queries.ask(templateId, request, nowNanos);
        checkedAtNanos = queries.awaitsAnswer() ? nowNanos : checkedAtNanos;
        return served;
    }

    @Override
    protected int catchUp(long nowNanos) {
        if (!queries.awaitsAnswer() && nowNanos - checkedAtNanos >= ACCESS_CHECK_INTERVAL_NANOS) {
            checkedAtNanos = nowNanos;
            checkAccess();
        }
        return 0;
    }
}
