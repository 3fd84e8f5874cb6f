package meridian.core.trading;

import static meridian.core.state.Assets.MARGIN_ASSET;

import meridian.core.state.Account;
import meridian.core.state.Accounts;
import meridian.core.state.Drift;
import meridian.core.state.State;
import meridian.core.store.Places;
import org.agrona.collections.IntArrayList;

/**
 * The fund and the fees, less what bankrupt accounts will cost them.
 *
 * <p>An answer needs the {@link Deficits} to be up to date, and their bounds to be close enough for the question. Records and ticks do
 * most of that work in small pieces, so that a withdrawal finds little left. None of this shows in an output.
 */
public final class Cover {
    /** Their rows are then still in the caches, and a maker that changes all the time is seldom examined. */
    private static final int MOST_CHANGED = 2_048;

    /** After the last question. */
    private static final long KEEPS_UP_NANOS = 3_600_000_000_000L;

    private static final int RECORDS_PER_TICK_OF_A_RUSH = 25_000;

    private static final long FORESIGHT_PARTS = Drift.PARTS / 200;
    /** Accounts and positions together. */
    private static final int VISITS_PER_TICK = 8_000;

    /** So an account is idle after five to ten seconds without a change. */
    private static final int IDLE_WORDS_PER_TICK = Accounts.MAX_ID / Long.SIZE / 50;

    private static final int PAGES_PER_TICK = 500;

    private final State state;
    private final Margin margin;
    private final Deficits deficits;
    private final IntArrayList doubtful = new IntArrayList();

    /** So many changed accounts are from a rush. */
    private int leftToTicks;

    private long keepsUpUntilNanos;
    private long tickSequence;
    private long moves;
    private int nextWord;
    private int nextIdleWord;
    private int nextList;

    Cover(State state, Margin margin) {
        this.state = state;
        this.margin = margin;
        this.deficits = new Deficits(state, margin);
    }

    public boolean isAtLeast(long amount) {
        long bearable = reserves(state) - amount;
        onQuestion();
        for (int list = 0; deficits.least() <= bearable && bearable < deficits.most(); list++) {
            findDoubtful(list);
            while (!doubtful.isEmpty() && deficits.least() <= bearable && bearable < deficits.most()) {
                examineSomeDoubtful();
            }
        }
        return deficits.most() <= bearable;
    }

    /** Without the fees. An exact figure can take longer than {@link #isAtLeast}. */
    public long ofFundAlone() {
        onQuestion();
        for (int list = 0; deficits.least() != deficits.most(); list++) {
            findDoubtful(list);
            while (!doubtful.isEmpty()) {
                examineSomeDoubtful();
            }
        }
        return state.venue.checked().insuranceFund() - deficits.most();
    }

    public void afterRecord() {
        if (state.changed.size() - MOST_CHANGED >= leftToTicks) {
            deficits.examineChanged(leftToTicks, Long.MAX_VALUE);
        }
    }

    /** Keeping up with a rush takes about 7% of the core (journal/1820), which a venue that pays nothing out leaves to the orders. */
    void onTick() {
        long records = state.venue.sequence() - tickSequence;
        tickSequence += records;
        if (records > RECORDS_PER_TICK_OF_A_RUSH && state.venue.nowNanos() > keepsUpUntilNanos) {
            leftToTicks = Integer.MAX_VALUE;
            return;
        }
        long mostVisits = state.visits + VISITS_PER_TICK;
        deficits.examineChanged(0, mostVisits);
        leftToTicks = state.changed.size();
        examineNearlyDue(mostVisits);
        examineIdle(mostVisits);
        examineDoubtful(mostVisits);
    }

    private void examineNearlyDue(long mostVisits) {
        long lead = state.drift.lead();
        for (int left = words(); left > 0 && state.visits < mostVisits; left--) {
            gatherDue(nextWord, lead + Deficits.SAFE_PARTS / 2, lead + FORESIGHT_PARTS);
            nextWord = (nextWord + 1) % words();
        }
        deficits.finish();
    }

    private void examineIdle(long mostVisits) {
        for (int left = IDLE_WORDS_PER_TICK; left > 0 && state.visits < mostVisits; left--) {
            gather(nextIdleWord, deficits.watched.takeIdle(nextIdleWord));
            nextIdleWord = (nextIdleWord + 1) % (Accounts.MAX_ID / Long.SIZE + 1);
        }
        deficits.finish();
    }

    private void examineDoubtful(long mostVisits) {
        long mostPages = deficits.stakes.pagesSearched + PAGES_PER_TICK;
        for (int left = Stakes.LISTS;
                left > 0 && deficits.stakes.pagesSearched < mostPages && state.visits < mostVisits;
                left--) {
            deficits.stakes.addUp(nextList);
            if (deficits.most() > reserves(state) / 2) {
                findDoubtful(nextList);
                while (!doubtful.isEmpty() && state.visits < mostVisits) {
                    examineSomeDoubtful();
                }
            }
            nextList = (nextList + 1) % Stakes.LISTS;
        }
    }

    /** For a state that has just been loaded, which has no estimates of margin. */
    public void examineAll() {
        Account account = new Account(state.accounts);
        Places places = state.accounts.places;
        for (int place = 1; place <= places.count(); place++) {
            margin.renew(account.moveTo(places.accountAt(place)));
        }
        for (int place = 1; place <= places.count(); place++) {
            deficits.add(places.accountAt(place));
        }
        deficits.finish();
        catchUp();
    }

    /** The same figure from a visit to every account, for audits. */
    public static long fromScratch(State state, Margin margin) {
        Account account = new Account(state.accounts);
        Places places = state.accounts.places;
        long[] cover = {reserves(state)};
        for (int place = 1; place <= places.count(); place++) {
            state.visits++;
            cover[0] -= margin.deficit(account.moveTo(places.accountAt(place)));
            margin.isolated.forEach(account.id(), pool -> cover[0] += Math.min(0, pool.equity()));
        }
        return cover[0];
    }

    private static long reserves(State state) {
        long fees = state.assets.exists(MARGIN_ASSET) ? state.assets.fees(MARGIN_ASSET) : 0;
        return state.venue.checked().insuranceFund() + fees;
    }

    private int words() {
        return state.accounts.highestRow() / Long.SIZE + 1;
    }

    private void onQuestion() {
        keepsUpUntilNanos = state.venue.nowNanos() + KEEPS_UP_NANOS;
        catchUp();
    }

    private void catchUp() {
        deficits.examineChanged(0, Long.MAX_VALUE);
        leftToTicks = 0;
        if (moves != state.drift.moves()) {
            moves = state.drift.moves();
            long lead = state.drift.lead();
            for (int word = 0, words = words(); word < words; word++) {
                gatherDue(word, lead, lead);
            }
            deficits.finish();
            for (int list = 0; list < Stakes.LISTS; list++) {
                deficits.stakes.addUp(list);
            }
        }
    }

    private void gatherDue(int word, long safeLead, long watchedLead) {
        gather(word, deficits.safe.takeDue(word, safeLead) | deficits.watched.takeDue(word, watchedLead));
    }

    private void gather(int word, long bits) {
        for (long left = bits; left != 0; left &= left - 1) {
            deficits.add(word * Long.SIZE + Long.numberOfTrailingZeros(left));
        }
    }

    private void findDoubtful(int list) {
        doubtful.clear();
        deficits.stakes.findDoubtful(list, doubtful);
    }

    private void examineSomeDoubtful() {
        for (int left = Deficits.GROUP; left > 0 && !doubtful.isEmpty(); left--) {
            deficits.add(doubtful.removeAt(doubtful.size() - 1));
        }
        deficits.finish();
    }
}
