package meridian.client;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class OneTimelineTest extends SilentVenue {
    @Override
    String timeline() {
        return "00000000B2";
    }

    private OperatorClient connectOnlyIn(long timeline) {
        var config = new SessionConfig(List.of(InetSocketAddress.createUnresolved("orders", 1)), 7, "password");
        return OperatorClient.connect(config.over(() -> this).onlyIn(timeline), Duration.ofSeconds(30));
    }

    @Test
    void aSessionEndsInAnother() {
        assertThatThrownBy(() -> connectOnlyIn(0xA1))
                .matches(failure -> failure instanceof SessionException ended && ended.isInAnotherTimeline())
                .hasMessageContaining("another timeline");
    }

    @Test
    void andLogsInToItsOwn() {
        assertThatCode(() -> connectOnlyIn(0xB2).close()).doesNotThrowAnyException();
    }
}
