package meridian.harness.feeds;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.CountDownLatch;
import org.agrona.CloseHelper;

/** An engine that sends exactly what it is told to, MsgSeqNums included. */
final class ScriptedTrader extends TradersEngine {
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("uuuuMMdd-HH:mm:ss.SSS").withZone(ZoneOffset.UTC);

    private final Socket socket = new Socket();
    private final int sessionId;

    /** Returns once the Logon has been answered, in any way. */
    ScriptedTrader(InetSocketAddress frontEnd, int sessionId, String logon) throws IOException, InterruptedException {
        this.sessionId = sessionId;
        socket.connect(frontEnd);
        socket.setTcpNoDelay(true);
        Scanner messages = new Scanner(socket.getInputStream(), StandardCharsets.US_ASCII);
        CountDownLatch answered = new CountDownLatch(1);
        new Thread(() -> {
                    for (String message;
                            (message = messages.findWithinHorizon(".*?\00110=...\1", 0)) != null;
                            answered.countDown()) {
                        hear(message);
                    }
                })
                .start();
        send("35=A|98=0|108=30|553=" + sessionId + "|554=" + Listings.PASSWORD + "|" + logon);
        assertThat(answered.await(60, SECONDS)).isTrue();
    }

    static String time(int secondsFromNow) {
        return TIME.format(Instant.now().plusSeconds(secondsFromNow));
    }

    @Override
    void send(String fields) {
        Map<Integer, String> all =
                parse("35=|49=TRADER" + sessionId + "|56=MERIDIAN-ORDERS|52=" + time(0) + "|" + fields);
        StringBuilder body = new StringBuilder();
        all.forEach((tag, value) -> body.append(tag).append('=').append(value).append('\1'));
        String summed = "8=FIX.4.4\0019=" + body.length() + "\1" + body;
        try {
            socket.getOutputStream()
                    .write((summed + "10=%03d\1".formatted(summed.chars().sum() % 256))
                            .getBytes(StandardCharsets.ISO_8859_1));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        CloseHelper.close(socket);
    }
}
