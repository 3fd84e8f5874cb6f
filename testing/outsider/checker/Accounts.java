import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reconciles every account to the atom from its firm's reports alone, and holds those against what the sessions on perpetuals were told. The model does that for spot. */
final class Accounts {
    private static final int STATEMENT = 1;

    private final Checker checker;
    private final Map<Integer, long[]> balances = new HashMap<>();
    /** By account: the record, amount, balance and reference of each change that is no fill. */
    private final Map<Integer, List<List<Long>>> changes = new HashMap<>();

    Accounts(Checker checker) { this.checker = checker; }

    /** The values are those of Kind.REPORT_TAGS. */
    void sawReport(long[] report) {
        if (Firms.sequence(report) > checker.sessions.horizon) return;
        int account = (int) report[6];
        boolean fill = report[0] != 0, spot = checker.market.tradesSpot(account);
        long[] balance = balances.computeIfAbsent(account, id -> new long[Market.BASE + 1]);
        int asset = !fill ? (int) report[7] : spot ? Market.QUOTE : Market.MARGIN;
        if (fill && spot) balance[Market.BASE] += (report[1] == 1 ? 100 : -100) * report[9];
        if (!fill) changes.computeIfAbsent(account, id -> new ArrayList<>()).add(List.of(report[3], report[18], report[17], report[4]));
        if (balance[asset] + report[16] + report[18] != report[17]) broken(account, "had " + balance[asset] + " before report " + report[19] + ", which gives " + report[17]);
        balance[asset] = report[17];
    }

    void check() {
        for (int session = Market.FIRST_TRADER + checker.market.spotSessions; session < checker.market.endOfSessions(); session++) {
            int account = Market.account(session), copy = session - account;
            List<byte[]> told = responses(session, Bytes.BALANCE_CHANGED).stream().filter(change -> Bytes.u8(change, 26) != STATEMENT).toList();
            long opened = Bytes.i64(checker.tape.bytes(checker.sessions.all[session].history.get(1)), 0);
            List<List<Long>> reported = changes.getOrDefault(account, List.of()).stream().filter(change -> change.get(0) > opened).toList();
            if (!fields(told, 0, 28, 36, 44).equals(reported)) broken(account, "has other changes in session " + session + " than in drop copy");
            if (told.stream().anyMatch(change -> Bytes.u8(change, 27) != copy)) broken(account, "has a change with the wrong isCopy in session " + session);
            if (!fields(responses(session, Bytes.LIQUIDATED), 0, 26, 34, 42).equals(fields(responses(account, Bytes.LIQUIDATED), 0, 26, 34, 42)))
                broken(account, "has sessions that heard of different liquidations");
        }
    }

    /** The ledger must stand at the horizon. */
    void holdAgainst(Ledger ledger) {
        for (int account = Market.FIRST_TRADER; account < checker.market.endOfSessions(); account += 2)
            for (int asset = Market.MARGIN; asset <= Market.BASE; asset++) {
                long reported = balances.containsKey(account) ? balances.get(account)[asset] : 0, truth = ledger.of(account).balance[asset];
                if (reported != truth) broken(account, "ends with " + truth + " of asset " + asset + ", and by its reports with " + reported);
            }
    }

    private List<byte[]> responses(int session, int template) {
        List<byte[]> found = new ArrayList<>();
        Tape.Numbered history = checker.sessions.all[session].history;
        for (int number = 1; number <= history.last; number++) {
            byte[] response = checker.tape.bytes(history.get(number));
            if (Bytes.template(response) == template && Bytes.i64(response, 0) <= checker.sessions.horizon) found.add(response);
        }
        return found;
    }

    private static List<List<Long>> fields(List<byte[]> messages, Integer... offsets) {
        return messages.stream().map(message -> List.of(offsets).stream().map(offset -> Bytes.i64(message, offset)).toList()).toList();
    }

    private void broken(int account, String what) { checker.findings.broken("unreconciled", "account " + account + " " + what); }
}
