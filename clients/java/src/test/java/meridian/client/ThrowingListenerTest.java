package meridian.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import org.agrona.LangUtil;
import org.junit.jupiter.api.Test;

class ThrowingListenerTest extends SilentVenue {
    @Test
    void aCheckedExceptionEndsTheSessionAndIsNamed() {
        var config = new SessionConfig(List.of(InetSocketAddress.createUnresolved("orders", 1)), 7, "password");

        assertThatThrownBy(() -> TraderClient.connect(
                        config.over(() -> this),
                        Duration.ofSeconds(30),
                        response -> LangUtil.rethrowUnchecked(new IOException("the disk is full"))))
                .isInstanceOf(SessionException.class)
                .hasRootCauseMessage("the disk is full");
    }
}
