package meridian.delivery.topics;

import meridian.delivery.LoginClaim;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A client's query, with the login that it is made under, so that both are judged at the same record. The answer is the
 * packets for the client, or nothing if the login no longer holds.
 *
 * @param subjectId the account, session or reference that is asked about; 0 for the others
 * @param ofOperator the front end's word, which decides only where the query waits
 */
public record Query(int templateId, long queryId, long subjectId, boolean ofOperator, LoginClaim claim) {
    /** Market data replicas take it too, so it follows their own. */
    public static final int TOPIC = FeedHistory.TOPIC + 1;

    private static final int OF_OPERATOR = 4;
    private static final int QUERY_ID = 8;
    private static final int SUBJECT_ID = 16;
    private static final int CLAIM = 24;

    public static Query decode(DirectBuffer body) {
        LoginClaim claim = LoginClaim.decode(new UnsafeBuffer(body, CLAIM, body.capacity() - CLAIM));
        return new Query(
                body.getInt(0), body.getLong(QUERY_ID), body.getLong(SUBJECT_ID), body.getInt(OF_OPERATOR) != 0, claim);
    }

    public DirectBuffer encode() {
        DirectBuffer login = claim.encode();
        UnsafeBuffer body = new UnsafeBuffer(new byte[CLAIM + login.capacity()]);
        body.putInt(0, templateId);
        body.putLong(SUBJECT_ID, subjectId);
        body.putLong(QUERY_ID, queryId);
        body.putInt(OF_OPERATOR, ofOperator ? 1 : 0);
        body.putBytes(CLAIM, login, 0, login.capacity());
        return body;
    }
}
