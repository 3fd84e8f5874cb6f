package meridian.risk.liquidation;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import meridian.replica.ReplicaContext;
import org.junit.jupiter.api.Test;

class HaltedProposerTest {
    private long haltedAt;

    @Test
    void aRiskReplicaProposesNothingWhileTradingIsHalted() {
        Proposer proposer = Proposer.of(healthy(ReplicaContext.class), handler -> {});
        assertThat(proposer.hasRoom()).isTrue();

        haltedAt = 48_213;

        assertThat(proposer.hasRoom()).isFalse();
    }

    /** A replica, or a part of one, whose links are open and idle. */
    private <T> T healthy(Class<T> type) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (self, method, none) -> {
            if (method.getReturnType() == long.class) {
                return method.getName().equals("haltedAt") ? haltedAt : 0L;
            }
            return method.getReturnType() == boolean.class
                    ? method.getName().equals("available")
                    : healthy(method.getReturnType());
        }));
    }
}
