package meridian.core.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;
import meridian.core.view.BackstopView;

/** The accounts that take over what the book will not. The fund's has the first row, and the firms follow by ascending ID. */
public final class Backstops extends DenseTable {
    public static final int MOST_FIRMS = 16;
    public static final int FUND_ROW = 1;
    public static final int FIRST_FIRM_ROW = 2;

    private static final Layout LAYOUT = new Layout("backstop", 4);
    private static final Column ACCOUNT = LAYOUT.unsigned("accountId", Layout.ID_BITS);
    private static final Column LIMIT = LAYOUT.number("limit");

    Backstops(Store store) {
        super(store, LAYOUT);
    }

    /** Is 0 if the row is not in use. */
    public int account(int row) {
        return exists(row) ? getInt(row, ACCOUNT) : 0;
    }

    /** A firm's most notional on one book, or the fund's cap. */
    public long limit(int row) {
        return get(row, LIMIT);
    }

    public boolean isInUse() {
        return exists(FUND_ROW) || exists(FIRST_FIRM_ROW);
    }

    public int firms() {
        int firms = 0;
        while (exists(FIRST_FIRM_ROW + firms)) {
            firms++;
        }
        return firms;
    }

    public boolean isFirm(int account) {
        return view().stream().anyMatch(each -> !each.isFund() && each.accountId() == account);
    }

    /** @param maxNotional 0 ends the enrolment */
    public void enrol(int account, long maxNotional) {
        List<BackstopView> firms = view();
        firms.removeIf(each -> each.isFund() || each.accountId() == account);
        if (maxNotional > 0) {
            firms.add(new BackstopView(account, maxNotional, false));
        }
        firms.sort(Comparator.comparingInt(BackstopView::accountId));
        int row = FIRST_FIRM_ROW;
        for (BackstopView firm : firms) {
            put(row++, firm.accountId(), firm.limit());
        }
        put(row, 0, 0);
    }

    /** @param account 0 if none is to be the fund's */
    public void setFund(int account, long cap) {
        put(FUND_ROW, account, cap);
    }

    public List<BackstopView> view() {
        List<BackstopView> all = new ArrayList<>();
        forEach(row -> all.add(new BackstopView(account(row), limit(row), row == FUND_ROW)));
        return all;
    }

    private void put(int row, int account, long limit) {
        set(insert(row), ACCOUNT, account);
        set(row, LIMIT, limit);
    }
}
