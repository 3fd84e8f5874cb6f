package meridian.risk.liquidation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.core.Core;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PositionsTest {
    private static final int ACCOUNTS = 3;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5, 40, Core.MAX_INSTRUMENT_ID})
    void tablesThatGrowAndShrinkHoldWhatAnArrayDoes(int books) {
        AccountRows accounts = new AccountRows();
        accounts.set(ACCOUNTS, 0, 0, false);
        Positions positions = new Positions(accounts);
        long[][] sizes = new long[ACCOUNTS + 1][books + 1];
        SplittableRandom random = new SplittableRandom(books);
        for (int round = 0; round < 120; round++) {
            int account = random.nextInt(1, ACCOUNTS + 1);
            int percentOpen = random.nextInt(-20, 120);
            positions.moveTo(account);
            for (int change = 0; change < 6 * books; change++) {
                int book = random.nextInt(1, books + 1);
                long size = random.nextInt(100) < percentOpen ? random.nextLong(1, 1L << 50) : 0;
                sizes[account][book] = size;
                positions.put(positions.slotOf(book), Positions.key(book, size), size, 0, 0);
            }
            for (int each = 1; each <= ACCOUNTS; each++) {
                positions.moveTo(each);
                long[] held = IntStream.rangeClosed(0, books)
                        .map(positions::slotOf)
                        .mapToLong(slot -> slot < 0 ? 0 : positions.size(slot))
                        .toArray();
                assertThat(held).isEqualTo(sizes[each]);
                assertThat(positions.count())
                        .isEqualTo(LongStream.of(held).filter(size -> size != 0).count());
            }
        }
    }
}
