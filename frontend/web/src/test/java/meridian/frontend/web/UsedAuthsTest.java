package meridian.frontend.web;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import meridian.client.keys.ApiKey;
import org.junit.jupiter.api.Test;

class UsedAuthsTest {
    private static final long LIFE_NANOS = 1_000;
    private static final ApiKey OWNERS = ApiKey.random(1);

    private final UsedAuths auths = new UsedAuths(LIFE_NANOS, new AuthWitnesses(List.of(), Runnable::run));

    @Test
    void noNumberOfOtherKeysAuthsLetsACopyIn() {
        auths.use(OWNERS, "the owner's", "home", 0);
        for (int sessionId = 2; sessionId < 200; sessionId++) {
            useShareOf(ApiKey.random(sessionId));
        }

        assertThatThrownBy(() -> auths.use(OWNERS, "the owner's", "elsewhere", LIFE_NANOS))
                .hasMessageContaining("another address");
    }

    @Test
    void aKeyThatHasHadItsShareWaitsUntilThoseHaveExpired() {
        useShareOf(OWNERS);

        assertThatThrownBy(() -> auths.use(OWNERS, "one more", "home", LIFE_NANOS))
                .hasMessageContaining("auths a minute");
        auths.use(OWNERS, "one more", "home", LIFE_NANOS + 1);
    }

    private void useShareOf(ApiKey key) {
        for (int count = 0; count < UsedAuths.MOST_PER_KEY; count++) {
            auths.use(key, key + " " + count, "home", 0);
        }
    }
}
