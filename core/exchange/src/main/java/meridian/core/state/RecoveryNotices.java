package meridian.core.state;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;

/**
 * By Clearing session: a recent loss of reports, and which of the programs that share the session have learnt of it. It ends with the
 * retention period, after which a program that was told to void reports could no longer fetch them again.
 */
public final class RecoveryNotices extends DenseTable {
    private static final int MOST_PROGRAMS = 8;

    private static final Layout LAYOUT = new Layout("recoveryNotice", 8);
    private static final Column FIRST_LOST_REPORT = LAYOUT.number("firstLostReport");
    private static final Column LOST_AT = LAYOUT.number("lostAtRunningSeconds");

    /** Newest first. */
    private static final Column[] TOLD = IntStream.range(0, MOST_PROGRAMS)
            .mapToObj(index -> LAYOUT.signed("told" + index, Integer.SIZE))
            .toArray(Column[]::new);

    private final State state;

    RecoveryNotices(State state) {
        super(state.store, LAYOUT);
        this.state = state;
        state.passing.add(this, FIRST_LOST_REPORT, LOST_AT);
        state.passing.add(this, TOLD);
    }

    /** Some program may have missed a recent loss too, so a second does not hide that. */
    public void onLoss(int session, long firstLostReport) {
        long earlier = firstLostReport(session);
        set(insert(session), FIRST_LOST_REPORT, earlier != 0 ? earlier : firstLostReport);
        set(session, LOST_AT, runningSeconds());
        for (Column told : TOLD) {
            set(session, told, 0);
        }
    }

    /** 0 unless there has been a recent loss. */
    public long firstLostReport(int session) {
        boolean isRecent =
                exists(session) && runningSeconds() - get(session, LOST_AT) < state.storage.retentionSeconds();
        return isRecent ? get(session, FIRST_LOST_REPORT) : 0;
    }

    public void onTold(int session, int program) {
        if (firstLostReport(session) != 0 && !told(session).contains(program)) {
            for (int index = TOLD.length - 1; index > 0; index--) {
                set(session, TOLD[index], get(session, TOLD[index - 1]));
            }
            set(session, TOLD[0], program);
        }
    }

    public List<Integer> told(int session) {
        return exists(session)
                ? Arrays.stream(TOLD)
                        .map(told -> getInt(session, told))
                        .filter(program -> program != 0)
                        .toList()
                : List.of();
    }

    private long runningSeconds() {
        return state.storage.runningNanos(state.venue.nowNanos()) / 1_000_000_000;
    }
}
