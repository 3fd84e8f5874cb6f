package meridian.sequencer.peer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.DatagramChannel;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import meridian.platform.Daemons;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Linux closes a dead process's sockets only after it has freed its memory, which takes about 80 ms. But it signals a child at once, so
 * a child sends the peers a datagram with a secret that they have been told. A notice only closes links: one that is lost costs those
 * 80 ms, and a false one at most an election. See {@code journal/218}.
 */
public final class DeathNotices implements AutoCloseable {
    static final long NO_SECRET = 0;

    private static final Logger LOG = LoggerFactory.getLogger(DeathNotices.class);
    private static final int NOTICE_BYTES = 2 * Long.BYTES;
    private static final Pattern NOTICE = Pattern.compile("[0-9a-f]{16}");

    /** The signal comes when the thread that started the child ends, and one thread, the last, has to free the memory first. */
    private static final int CHILDREN = 2;

    private static final String SCRIPT =
            "read -r secret; trap 'for peer; do printf $secret >/dev/udp/$peer & done; wait; exit' USR1; read -r";

    private final long secret = new SecureRandom().nextLong(1, Long.MAX_VALUE);
    private final ExecutorService threads = Executors.newCachedThreadPool(new Daemons("death-notice"));

    /** @param onNotice is given the secret in each datagram, on another thread */
    public DeathNotices(InetSocketAddress own, List<InetSocketAddress> peers, LongConsumer onNotice) {
        threads.execute(() -> listen(own, onNotice));
        for (int child = 0; child < CHILDREN; child++) {
            threads.execute(() -> keepChild(peers));
        }
    }

    public long secret() {
        return secret;
    }

    private static void listen(InetSocketAddress address, LongConsumer onNotice) {
        try (DatagramChannel port = DatagramChannel.open()) {
            port.bind(new InetSocketAddress(address.getHostString(), address.getPort()));
            ByteBuffer notice = ByteBuffer.allocate(NOTICE_BYTES);
            while (true) {
                port.receive(notice.clear());
                String text = new String(notice.array(), 0, notice.position(), US_ASCII);
                if (NOTICE.matcher(text).matches()) {
                    onNotice.accept(HexFormat.fromHexDigitsToLong(text));
                }
            }
        } catch (ClosedChannelException stopping) {
            return;
        } catch (IOException e) {
            LOG.warn("cannot listen on UDP {}, so a peer's death will be noticed later: {}", address, e.toString());
        }
    }

    private void keepChild(List<InetSocketAddress> peers) {
        List<String> command = new ArrayList<>(
                List.of("setpriv", "--pdeathsig", "USR1", "bash", "--posix", "-c", SCRIPT, "death-notice"));
        peers.forEach(peer -> command.add(peer.getHostString() + "/" + peer.getPort()));
        try {
            Process child = new ProcessBuilder(command)
                    .redirectOutput(Redirect.DISCARD)
                    .redirectError(Redirect.DISCARD)
                    .start();
            try {
                child.getOutputStream().write((HexFormat.of().toHexDigits(secret) + "\n").getBytes(US_ASCII));
                child.getOutputStream().flush();
                throw new IOException("the child that would tell them has ended with status " + child.waitFor());
            } finally {
                child.destroyForcibly().onExit().join(); // Or the end of this thread would pass for a death.
            }
        } catch (IOException e) {
            LOG.info("peers will notice this process's death later: {}", e.getMessage());
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
