package meridian.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import meridian.core.DamagedStateException;
import meridian.core.store.Blocks;
import meridian.core.store.Buckets;
import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.TimeInForce;
import org.junit.jupiter.api.Test;

class OrderIndexTest {
    private static final int SESSIONS = 3;
    private static final int BOOKS = 5;

    private final State state = new State();
    private final OrderIndex index = state.openOrders.index;
    private final OrderRings rings = new OrderRings(state.orders, index, Order.OF_SESSION, true, false);
    private final Account account = new Account(state.accounts);
    private final Order order = new Order(state.orders);
    /** Rows by order ID, from which the session, the reference and the book follow. */
    private final TreeMap<Long, Integer> plain = new TreeMap<>();

    OrderIndexTest() {
        account.open(1, 0, 1_000_000, 0);
    }

    @Test
    void itAgreesWithAPlainMapAsItGrowsOverSeveralSlabsShrinksAndGrowsAgain() {
        SplittableRandom random = new SplittableRandom(1);
        long lastId = 0;
        for (int target : new int[] {40_000, 0, 3_000}) {
            int addPercent = target > plain.size() ? 70 : 30;
            while (plain.size() != target) {
                if (plain.isEmpty() || random.nextInt(100) < addPercent) {
                    add(++lastId);
                } else {
                    long id = plain.ceilingKey(random.nextLong(plain.lastKey() + 1));
                    assertThat(find(id)).isTrue();
                    assertThat(order.row()).isEqualTo(plain.remove(id));
                    index.remove(account, OrderIndex.orderKey(session(id), id / SESSIONS), book(id), order.row());
                    rings.remove(account, order);
                    order.remove();
                    assertThat(find(id)).isFalse();
                }
            }
            plain.forEach((id, row) -> assertThat(find(id) ? order.row() : 0).isEqualTo(row));
            assertThat(ring(1, 2))
                    .isEqualTo(plain.keySet().stream()
                            .filter(id -> session(id) == 1 && book(id) == 2)
                            .map(plain::get)
                            .toList());
            assertThat(1 << Blocks.bits(account.indexBlock()))
                    .isLessThanOrEqualTo(32 * (target + Math.min(target, SESSIONS * BOOKS) + 1));
        }
    }

    @Test
    void noFlippedBitSurvivesTheTablesGrowth() {
        for (long id = 1; id <= 10; id++) {
            add(id);
        }
        long block = account.indexBlock();
        for (long orderRef = 100; Buckets.suits(block, account.countIndexEntries(0) + 1); orderRef++) {
            index.add(account, OrderIndex.orderKey(1, orderRef), 1, order.row());
        }
        for (int place = Blocks.start(block); place < Blocks.end(block); place++) {
            long entry = index.buckets.getLong(place);
            for (int bit = 0; bit < Long.SIZE; bit++) {
                index.buckets.setLong(place, entry ^ 1L << bit);
                assertThatThrownBy(() -> index.add(account, OrderIndex.orderKey(2, 100), 1, order.row()))
                        .isInstanceOf(DamagedStateException.class);
                account.setIndexBlock(block);
                account.countIndexEntries(-1);
            }
            index.buckets.setLong(place, entry);
        }
    }

    /** An index is no less state than a row is, and idle damage is to be found within one round of scrubbing. */
    @Test
    void noFlippedBitSurvivesARoundOfScrubbing() {
        for (long id = 1; id <= 10; id++) {
            add(id);
        }
        scrubEverything();
        for (int place = Blocks.start(account.indexBlock()); place < Blocks.end(account.indexBlock()); place++) {
            for (int bit = 0; bit < Long.SIZE; bit++) {
                index.buckets.damage(place, bit);
                assertThatThrownBy(this::scrubEverything).isInstanceOf(DamagedStateException.class);
                index.buckets.damage(place, bit);
                scrubEverything();
            }
        }
    }

    private void scrubEverything() {
        state.store.scrub((int) state.store.rows());
    }

    private void add(long id) {
        order.create(id, account.id(), book(id), 0, 100);
        order.setOrigin(session(id), id / SESSIONS, TimeInForce.GoodTillCancel, SelfTradeRule.CancelResting);
        order.takeRow();
        order.save();
        index.add(account, OrderIndex.orderKey(session(id), id / SESSIONS), book(id), order.row());
        rings.add(account, order);
        plain.put(id, order.row());
    }

    private boolean find(long id) {
        return state.openOrders.find(account, session(id), id / SESSIONS, order);
    }

    private List<Integer> ring(int session, int book) {
        Selection selection = new Selection(state).of(offered -> true);
        rings.select(account, session, book, Long.MAX_VALUE, Integer.MAX_VALUE, selection);
        List<Integer> rows = new ArrayList<>();
        for (int left = selection.close(); left > 0; left--) {
            rows.add(selection.takeOldest());
        }
        return rows;
    }

    private static int session(long id) {
        return 1 + (int) (id % SESSIONS);
    }

    private static int book(long id) {
        return 1 + (int) (id % BOOKS);
    }
}
