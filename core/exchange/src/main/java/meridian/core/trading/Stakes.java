package meridian.core.trading;

import static meridian.core.store.Invariant.invariant;
import static meridian.core.store.Table.NONE;

import meridian.core.state.Arithmetic;
import meridian.core.state.Instrument;
import meridian.core.state.Instruments;
import meridian.core.state.Position;
import meridian.core.state.State;
import meridian.core.store.SummedSlabs;
import org.agrona.collections.IntArrayList;

/**
 * Bounds the deficits of many accounts at any marks, without a visit to any of them.
 *
 * <p>A <i>stake</i> is a copy of a position, with a share of its pool's equity. Its worth follows its book's mark and funding, so a pool's
 * stakes always add up to its equity. No pool lacks more than its negative stakes do, which is the upper bound. Some pools surely lack what
 * their stakes do together, which is the lower. The two differ only by the <i>doubtful</i> stakes: those that have changed sign since
 * they were dealt, and are not alone in their pool.
 */
final class Stakes {
    // The kinds of stake, by what its pool was like when it was dealt.
    static final int ALONE = 0;
    static final int OF_SOLVENT_POOL = 1;
    static final int OF_BANKRUPT_POOL = 2;

    static final int LISTS = 2 * (Instruments.MAX_ID + 1);

    private static final long FURTHEST_MARKS = 1 << 20;

    // A stake's words.
    private static final int SIZE_AND_KIND = 0;
    private static final int PAID_FUNDING_INDEX = 1;
    /** Its worth, less what the position is worth before its cost. */
    private static final int BASE = 2;

    // For each list, the prices at which it was last added up, and what came out. The mark is 0 if it has changed at
    // other prices.
    private static final int MARK = 0;
    private static final int FUNDING_INDEX = 1;
    private static final int MOST = 2;
    private static final int LEAST = 3;
    /** It may be too high. */
    private static final int HIGHEST_KEY = 4;

    private static final int SUM_WORDS = 8;

    private final Instruments instruments;
    /** Each side of a book has one. A stake's key is the signed price, net of funding, above which it surely is not negative. */
    final StakeLists lists;

    private final SummedSlabs sums;
    private long most;
    private long least;

    /** A measure of work. */
    long pagesSearched;

    Stakes(State state) {
        instruments = state.instruments;
        lists = new StakeLists(state);
        sums = new SummedSlabs(state.store);
    }

    /** This and the next hold once every list has been {@link #addUp added up} at the present prices. */
    long mostDeficits() {
        return most;
    }

    long leastDeficits() {
        return least;
    }

    void add(int account, int place, Instrument perpetual, Position position, long worth, int kind) {
        long size = position.size();
        int list = 2 * perpetual.id() + (size < 0 ? 1 : 0);
        long key = worth < WatchedAccounts.ROUNDING_ATOMS
                ? Long.MAX_VALUE
                : signedPrice(list, perpetual) - leeway(perpetual, size, worth - WatchedAccounts.ROUNDING_ATOMS);
        if (lists.firstPage(list) == NONE) {
            visit(list, null);
        }
        int slot = lists.add(list, account, place, key);
        setSum(list, HIGHEST_KEY, Math.max(sum(list, HIGHEST_KEY), key));
        lists.set(slot, SIZE_AND_KIND, (size << 2) | kind);
        lists.set(slot, PAID_FUNDING_INDEX, position.paidFundingIndex());
        lists.set(slot, BASE, worth - perpetual.worth(size, position.paidFundingIndex()));
        onChange(list, slot, 1);
    }

    /** How far the price can move against a position for this much. */
    private static long leeway(Instrument perpetual, long size, long spare) {
        long mark = perpetual.referencePrice();
        long gross = perpetual.up(mark, Math.abs(size));
        return spare / FURTHEST_MARKS >= gross ? FURTHEST_MARKS * mark : Arithmetic.floor(spare, mark, gross);
    }

    private static long signedPrice(int list, Instrument perpetual) {
        long price = perpetual.referencePrice() - Math.floorDiv(perpetual.fundingIndex(), Arithmetic.MILLION);
        return list % 2 == 0 ? price : -price;
    }

    void removeAllOf(int account, int place) {
        for (int slot; (slot = lists.firstOf(place)) != NONE; lists.removeFirstOf(account, place)) {
            onChange(lists.listOf(slot / StakeLists.PAGE_SLOTS), slot, -1);
        }
    }

    private void onChange(int list, int slot, int sign) {
        Instrument perpetual = instruments.listed(list / 2);
        if (!isAddedUp(list, perpetual)) {
            setSum(list, MARK, 0);
        } else if (signedPrice(list, perpetual) <= lists.key(slot)) {
            long worth = worth(slot, perpetual);
            count(list, sign * Math.max(0, -worth), sign * sureDeficit(slot, worth));
        }
    }

    private boolean isAddedUp(int list, Instrument perpetual) {
        return sum(list, MARK) == perpetual.referencePrice() && sum(list, FUNDING_INDEX) == perpetual.fundingIndex();
    }

    /** It takes no time unless the book's prices have moved since the last call. */
    void addUp(int list) {
        if (lists.firstPage(list) == NONE) {
            count(list, -sum(list, MOST), -sum(list, LEAST));
        } else if (!isAddedUp(list, instruments.listed(list / 2))) {
            visit(list, null);
        }
    }

    /** For a list that has been added up. It adds the account of each doubtful stake. */
    void findDoubtful(int list, IntArrayList accounts) {
        if (sum(list, MOST) != sum(list, LEAST)) {
            visit(list, accounts);
            invariant(!accounts.isEmpty(), "only a doubtful stake parts the bounds");
        }
    }

    private void visit(int list, IntArrayList doubtful) {
        Instrument perpetual = instruments.listed(list / 2);
        long price = signedPrice(list, perpetual);
        long listsMost = 0;
        long listsLeast = 0;
        if (price <= sum(list, HIGHEST_KEY)) {
            long highestKey = Long.MIN_VALUE;
            for (int page = lists.firstPage(list); page != NONE; page = lists.pageAfter(page)) {
                pagesSearched++;
                for (long left = lists.used(page); left != 0; left &= left - 1) {
                    int slot = page * StakeLists.PAGE_SLOTS + Long.numberOfTrailingZeros(left);
                    long key = lists.key(slot);
                    highestKey = Math.max(highestKey, key);
                    if (price <= key) {
                        long worth = worth(slot, perpetual);
                        long sure = sureDeficit(slot, worth);
                        listsMost += Math.max(0, -worth);
                        listsLeast += sure;
                        if (doubtful != null && sure != Math.max(0, -worth)) {
                            doubtful.addInt(lists.account(slot));
                        }
                    }
                }
            }
            setSum(list, HIGHEST_KEY, highestKey);
        }
        count(list, listsMost - sum(list, MOST), listsLeast - sum(list, LEAST));
        setSum(list, MARK, perpetual.referencePrice());
        setSum(list, FUNDING_INDEX, perpetual.fundingIndex());
    }

    private long worth(int slot, Instrument perpetual) {
        return lists.get(slot, BASE)
                + perpetual.worth(lists.get(slot, SIZE_AND_KIND) >> 2, lists.get(slot, PAID_FUNDING_INDEX));
    }

    private long sureDeficit(int slot, long worth) {
        return switch ((int) lists.get(slot, SIZE_AND_KIND) & 3) {
            case ALONE -> Math.max(0, -worth);
            case OF_SOLVENT_POOL -> 0;
            default -> -worth;
        };
    }

    private void count(int list, long moreMost, long moreLeast) {
        most += moreMost;
        least += moreLeast;
        setSum(list, MOST, sum(list, MOST) + moreMost);
        setSum(list, LEAST, sum(list, LEAST) + moreLeast);
    }

    private long sum(int list, int word) {
        return sums.getLong(SUM_WORDS * list + word);
    }

    private void setSum(int list, int word, long value) {
        sums.setLong(SUM_WORDS * list + word, value);
    }
}
