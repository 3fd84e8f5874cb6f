package meridian.frontend.common;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FirstUsesTest {
    private static final int CAPACITY = 100;
    private static final int SERVER = 900;
    private static final long TOKEN = -1;
    private static final long HOME = 1;
    private static final long ELSEWHERE = 2;

    private final FirstUses uses = new FirstUses(CAPACITY);

    @Test
    void aTokenBelongsToItsFirstUserWhicheverAccountAsks() {
        assertThat(uses.use(TOKEN, HOME, SERVER, 1, 0)).isTrue();

        assertThat(uses.use(TOKEN, ELSEWHERE, SERVER + 1, 1, FirstUses.LIFE_NANOS))
                .isFalse();
        assertThat(uses.use(TOKEN, HOME, SERVER + 1, 1, FirstUses.LIFE_NANOS)).isTrue();
        assertThat(uses.use(TOKEN, ELSEWHERE, SERVER, 1, FirstUses.LIFE_NANOS + 1))
                .isTrue();
    }

    @Test
    void floodsOfOtherKeysAndOfOtherAccountsDisplaceOnlyThemselves() {
        uses.use(TOKEN, HOME, SERVER, 1, 0);
        uses.use(TOKEN - 1, HOME, SERVER, 1, 0);

        for (int token = 0; token < 100 * CAPACITY; token += 2) {
            uses.use(token, HOME, SERVER, 2 + token % 5, 0);
            uses.use(token + 1, HOME, 11 + token % 3, token, 0);
        }

        assertThat(uses.use(TOKEN, ELSEWHERE, SERVER, 1, 0)).isFalse();
        assertThat(uses.use(0, ELSEWHERE, SERVER, 2, 0))
                .as("the flood's oldest")
                .isTrue();
    }
}
