package meridian.replica.host;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.core.Core;
import meridian.platform.Clock;
import meridian.replica.CoreOutput;
import org.junit.jupiter.api.Test;

/** The core always has records waiting, and takes half a millisecond over each batch of them. */
class LookBudgetTest {
    private static final long BATCH_NANOS = MICROSECONDS.toNanos(500);

    private final Core core = new Core(CoreOutput.toNobody());
    private final Asking logins = new Asking();
    private final Asking books = new Asking();
    private long nowNanos;
    private final LookBudget budget = new LookBudget(new Clock() {
        @Override
        public long nanoTime() {
            return nowNanos;
        }

        @Override
        public long epochNanos() {
            return nowNanos;
        }
    });

    private final class Asking {
        // It has certified nothing that the core has reached, so no answer wakes a thread.
        final RoleLine line = new RoleLine(new Standing(-1, 0, sequence -> 0), null, null);
        final Looks<Core> looks = new Looks<>();
        long spentNanos;

        Asking() {
            line.onOpened(0, looks);
        }

        void ask(int count, long microsEach) {
            for (int asked = 0; asked < count; asked++) {
                looks.ask(seen -> take(MICROSECONDS.toNanos(microsEach)), answer -> {});
            }
        }

        private long take(long nanos) {
            spentNanos += nanos;
            nowNanos += nanos;
            return nanos;
        }
    }

    @Test
    void aRushOfLoginsDoesNotWaitForAsManyReadingsOfBooks() {
        books.ask(600, 1_000);
        logins.ask(12_000, 2);

        long tookNanos = runUntilAnswered(logins);

        assertThat(tookNanos).isLessThan(MILLISECONDS.toNanos(300));
        assertThat(books.spentNanos).isBetween(logins.spentNanos * 9 / 10, logins.spentNanos * 11 / 10);
        assertThat(books.spentNanos + logins.spentNanos).isLessThanOrEqualTo(tookNanos / 5);
    }

    @Test
    void aRoleSavesNothingUpWhileItIsIdle() {
        books.ask(600, 1_000);
        runUntilAnswered(books);

        logins.ask(100_000, 2);
        books.ask(1, 1_000);

        assertThat(runUntilAnswered(books)).isLessThan(MILLISECONDS.toNanos(20));
    }

    private long runUntilAnswered(Asking role) {
        long startNanos = nowNanos;
        while (role.looks.hasQuestions()) {
            budget.takeLooks(new RoleLine[] {logins.line, books.line}, core, true);
            nowNanos += BATCH_NANOS;
        }
        return nowNanos - startNanos;
    }
}
