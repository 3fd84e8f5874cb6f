package meridian.core.state;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;

/**
 * By Clearing session: a recent loss of reports, and which of the programs that share the session have learnt of it. It ends with the
 * retention period, after which a program that was told to void reports could no longer fetch them again. From cluster version 7 it then
 * <i>lingers</i> for the programs that have never been told.
 */
public final class RecoveryNotices extends DenseTable {
    private static final int MOST_PROGRAMS = 8;

    private static final Layout LAYOUT = new Layout("recoveryNotice", 16);
    private static final Column FIRST_LOST_REPORT = LAYOUT.number("firstLostReport");
    private static final Column LOST_AT = LAYOUT.number("lostAtRunningSeconds");

    /** Newest first. */
    private static final Column[] TOLD = IntStream.range(0, MOST_PROGRAMS)
            .mapToObj(index -> LAYOUT.signed("told" + index, Integer.SIZE))
            .toArray(Column[]::new);

    /** For each of those, the first report of the losses since it was told, or 0. */
    private static final Column[] LOST_SINCE = LAYOUT.numbers("lostSince", MOST_PROGRAMS);

    private final State state;

    RecoveryNotices(State state) {
        super(state.store, LAYOUT);
        this.state = state;
        state.passing.add(this, FIRST_LOST_REPORT, LOST_AT);
        state.passing.add(this, TOLD);
        state.passing.add(this, LOST_SINCE);
    }

    /** Some program may have missed a recent loss too, so a second does not hide that. */
    public void onLoss(int session, long firstLostReport) {
        long earlier = firstLostReport(session);
        set(insert(session), FIRST_LOST_REPORT, earlier != 0 ? earlier : firstLostReport);
        set(session, LOST_AT, runningSeconds());
        for (int place = 0; place < MOST_PROGRAMS; place++) {
            if (earlier == 0) {
                put(session, place, 0, 0);
            } else if (get(session, LOST_SINCE[place]) == 0) {
                set(session, LOST_SINCE[place], firstLostReport);
            }
        }
    }

    /** 0 unless there has been a recent loss. */
    public long firstLostReport(int session) {
        boolean isRecent =
                exists(session) && runningSeconds() - get(session, LOST_AT) < state.storage.retentionSeconds();
        return isRecent ? get(session, FIRST_LOST_REPORT) : 0;
    }

    public void onTold(int session, int program) {
        if (firstLostReport(session) == 0 && !lingers(session)) {
            return;
        }
        int place = 0;
        while (place < MOST_PROGRAMS - 1 && getInt(session, TOLD[place]) != program) {
            place++;
        }
        for (; place > 0; place--) {
            put(session, place, getInt(session, TOLD[place - 1]), get(session, LOST_SINCE[place - 1]));
        }
        put(session, 0, program, 0);
    }

    /** By each program that has learnt of a loss: the first report of any later loss, or 0. Program 0 stands for all others while it lingers. */
    public Map<Integer, Long> told(int session) {
        Map<Integer, Long> programs = new TreeMap<>();
        for (int place = 0; place < MOST_PROGRAMS && (firstLostReport(session) != 0 || lingers(session)); place++) {
            programs.put(getInt(session, TOLD[place]), get(session, LOST_SINCE[place]));
        }
        programs.remove(0);
        if (lingers(session)) {
            programs.put(0, get(session, FIRST_LOST_REPORT));
        }
        return programs;
    }

    private boolean lingers(int session) {
        return state.version.active() >= 7
                && exists(session)
                && is(session, FIRST_LOST_REPORT)
                && firstLostReport(session) == 0;
    }

    private void put(int session, int place, int program, long lostSince) {
        set(session, TOLD[place], program);
        set(session, LOST_SINCE[place], lostSince);
    }

    private long runningSeconds() {
        return state.storage.runningNanos(state.venue.nowNanos()) / 1_000_000_000;
    }
}
