package meridian.core.state;

import java.util.Arrays;
import meridian.core.store.Column;
import meridian.core.store.Cursor;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;
import meridian.protocol.Credential;
import meridian.protocol.StreamHistory;

/** The seldom used half of each session. */
public final class Logins extends DenseTable {
    private static final int WIDTH = 16;
    private static final Layout LAYOUT = new Layout("login", WIDTH);
    private static final Column OPENED = LAYOUT.unsigned("opened", Layout.FLAG_BITS);
    private static final Column LOGGED_IN = LAYOUT.unsigned("loggedIn", Layout.FLAG_BITS);
    private static final Column EPOCH = LAYOUT.signed("epoch", Integer.SIZE);
    private static final Column GATEWAY = LAYOUT.signed("gatewayId", Short.SIZE);
    private static final Column GATEWAY_INCARNATION = LAYOUT.signed("gatewayIncarnation", Integer.SIZE);
    private static final Column NEXT_OF_ACCOUNT = LAYOUT.unsigned("nextSessionId", Layout.ID_BITS);
    private static final Column LAST_OF_ACCOUNT = LAYOUT.unsigned("lastSessionId", Layout.ID_BITS);
    private static final Column ROLES = LAYOUT.unsigned("roles", Byte.SIZE);
    private static final Column HUNG_UP = LAYOUT.unsigned("hungUp", Layout.FLAG_BITS);
    private static final Column REPORTS = LAYOUT.number("clearingReports");
    private static final Column SINCE_LAST_REPORT = LAYOUT.number("sinceLastReport");
    private static final Column[] CREDENTIAL = LAYOUT.numbers("credential", Credential.LENGTH / Long.BYTES);
    private static final Column FIRST_SENT = LAYOUT.number("firstSentInTimeline");
    private static final Column FIRST_IN_DOUBT = LAYOUT.number("firstInDoubt");
    private static final Column KEY_NONCE = LAYOUT.number("keyNonce");

    /** No part of the state: it tells those who read this copy when to look at a credential again. */
    private long credentialsSet;

    Logins(Store store) {
        super(store, LAYOUT);
    }

    @Override
    protected boolean isSecret(Column column) {
        return Arrays.asList(CREDENTIAL).contains(column);
    }

    public void setCredential(int session, byte[] credential) {
        set(insert(session), OPENED, true);
        setBytes(session, CREDENTIAL, credential);
        set(session, FIRST_IN_DOUBT, StreamHistory.NO_DOUBT);
        credentialsSet++;
    }

    /** Whether the session may log in has changed in some other way. */
    public void noteAccessChange() {
        credentialsSet++;
    }

    /** Puts a session last among its account's, the first of which keeps track of the end. */
    public void addToAccount(int firstSession, int session) {
        if (session != firstSession) {
            set(check(getInt(check(firstSession), LAST_OF_ACCOUNT)), NEXT_OF_ACCOUNT, session);
        }
        set(firstSession, LAST_OF_ACCOUNT, session);
    }

    /** The session that was opened next for the same account, or 0. */
    public int nextOfAccount(int session) {
        return getInt(check(session), NEXT_OF_ACCOUNT);
    }

    /** Of an Operator. 0 is an administrator. */
    public int roles(int session) {
        return getInt(check(session), ROLES);
    }

    public void setRoles(int session, int roles) {
        set(check(session), ROLES, roles);
    }

    public long credentialsSet() {
        return credentialsSet;
    }

    public byte[] credential(int session) {
        return getBytes(session, CREDENTIAL);
    }

    /** Is 0 unless the session is an API key. */
    public long keyNonce(int session) {
        return get(session, KEY_NONCE);
    }

    public void setKeyNonce(int session, long nonce) {
        set(session, KEY_NONCE, nonce);
    }

    public void logIn(int session, int gatewayId, int gatewayIncarnation) {
        set(session, LOGGED_IN, true);
        set(session, HUNG_UP, false);
        set(session, EPOCH, epoch(session) + 1);
        set(session, GATEWAY, gatewayId);
        set(session, GATEWAY_INCARNATION, gatewayIncarnation);
    }

    /** The lowest response that a login has asked for in this timeline. */
    public long firstSent(int session) {
        return get(check(session), FIRST_SENT);
    }

    public void setFirstSent(int session, long response) {
        set(check(session), FIRST_SENT, response);
    }

    /** The lowest number that lost history can have given to a response for a holder of the present password. */
    public long firstInDoubt(int session) {
        return get(check(session), FIRST_IN_DOUBT);
    }

    public void doubtFrom(int session, long response) {
        if (firstInDoubt(session) == StreamHistory.NO_DOUBT) {
            set(session, FIRST_IN_DOUBT, response);
        }
    }

    public void logOut(int session) {
        set(session, LOGGED_IN, false);
    }

    public void noteHangUp(int session) {
        set(session, HUNG_UP, true);
    }

    /** Whether requests can have been lost with its last connection. */
    public boolean wasCut(int session) {
        return epoch(session) > 0 && !is(session, HUNG_UP);
    }

    public boolean isLoggedIn(int session) {
        return is(session, LOGGED_IN);
    }

    public int epoch(int session) {
        return getInt(session, EPOCH);
    }

    public int gatewayId(int session) {
        return getInt(session, GATEWAY);
    }

    public int gatewayIncarnation(int session) {
        return getInt(session, GATEWAY_INCARNATION);
    }

    public long lastClearingNumber(int session) {
        return get(session, REPORTS);
    }

    /** Numbers what one Clearing session is sent. */
    public static final class ClearingCounts extends Cursor {
        public ClearingCounts(Logins table) {
            super(table, WIDTH);
        }

        public ClearingCounts moveTo(int session) {
            moveTo(session, WIDTH);
            return this;
        }

        public long nextNumber() {
            hashIn(weighedAdd(REPORTS, 1));
            return get(REPORTS);
        }

        /** The number of the session's last report, or 0. */
        public long lastReportAt() {
            return get(REPORTS) - get(SINCE_LAST_REPORT);
        }

        /** Returns how many numbers before the next have gone to session messages since the last report, and counts the next. */
        public long countSinceLastReport(boolean nextIsReport) {
            long count = get(SINCE_LAST_REPORT);
            if (count != 0 || !nextIsReport) {
                set(SINCE_LAST_REPORT, nextIsReport ? 0 : count + 1);
            }
            return count;
        }
    }
}
