package meridian.core.state;

/**
 * Lists the sessions that are told about each account, in the order in which they were opened. The lists are derived, so that
 * telling an account something takes no longer for all the sessions that it has ever had.
 */
public final class Listeners {
    /** A record may close a thousand accounts' positions, and each listener hears of it. */
    private static final int MOST_PER_ACCOUNT = 64;

    private final Accounts accounts;
    private final Logins logins;
    private final Account linked;
    private final Session session;

    Listeners(Accounts accounts, Sessions sessions, Logins logins) {
        this.accounts = accounts;
        this.logins = logins;
        this.linked = new Account(accounts);
        this.session = new Session(sessions);
    }

    /** The first that listens, or else its first session, or else 0. {@link Session#nextListener} leads to the others. */
    public int mainSession(Account account) {
        int first = account.firstSession();
        return first == 0 || session.moveTo(first).firstListener() == 0 ? first : session.firstListener();
    }

    public boolean isFull(Account account) {
        int count = 0;
        for (int id = mainSession(account); id != 0; id = session.moveTo(id).nextListener()) {
            count++;
        }
        return count >= MOST_PER_ACCOUNT;
    }

    /** Must follow any change in which of the account's sessions listen. */
    public void link(int accountId) {
        int first = linked.moveTo(accountId).firstSession();
        int last = 0;
        for (int id = first; id != 0; id = logins.nextOfAccount(id)) {
            session.moveTo(id).setFirstListener(0);
            session.setNextListener(0);
            if (session.listens()) {
                if (last == 0) {
                    session.moveTo(first).setFirstListener(id);
                } else {
                    session.moveTo(last).setNextListener(id);
                }
                last = id;
            }
        }
    }

    /** For a state that has just been loaded. */
    public void linkAll() {
        accounts.forEach(this::link);
    }
}
