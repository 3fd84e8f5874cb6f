package meridian.platform.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HostNamesTest {
    private static final InetAddress OLD = new InetSocketAddress("10.0.0.1", 0).getAddress();
    private static final InetAddress NEW = new InetSocketAddress("10.0.0.2", 0).getAddress();

    private final Queue<Runnable> background = new ArrayDeque<>();
    private InetAddress answer;
    private long nowNanos;
    private final HostNames names = new HostNames(host -> answer, background::add, () -> nowNanos);

    @Test
    void aNameKeepsItsAddressUntilTheBackgroundFindsAnother() {
        answer = OLD;
        assertThat(addressAMinuteLater()).isEqualTo(OLD);

        answer = null;
        assertThat(addressAMinuteLater()).isEqualTo(OLD);
        assertThat(addressAMinuteLater()).isEqualTo(OLD);
        assertThat(background).hasSize(1);
        background.remove().run();

        answer = NEW;
        assertThat(addressAMinuteLater()).isEqualTo(OLD);
        background.remove().run();
        assertThat(addressAMinuteLater()).isEqualTo(NEW);
    }

    @Test
    void aNameThatWasUnknownAtFirstIsAlsoSoughtInTheBackground() {
        assertThat(addressAMinuteLater()).isNull();

        answer = NEW;
        assertThat(addressAMinuteLater()).isNull();
        background.remove().run();

        assertThat(addressAMinuteLater()).isEqualTo(NEW);
    }

    private InetAddress addressAMinuteLater() {
        nowNanos += TimeUnit.MINUTES.toNanos(1);
        return names.address("venue.test", 1).getAddress();
    }
}
