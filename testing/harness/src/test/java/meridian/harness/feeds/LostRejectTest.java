package meridian.harness.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import meridian.harness.feeds.StockEnginesTest.Engine;
import meridian.platform.Clock;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.FixReader;
import meridian.protocol.fix.FixWriter;
import meridian.protocol.fix.Tag;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Why reports need numbers of their own (F3): the test plays a front end that dies with a Reject unread, and then the next one, which asks for it. */
@org.junit.jupiter.api.Tag("slow")
class LostRejectTest {
    private static final int PATIENCE_MILLIS = 40_000;
    private static final Set<Integer> TIMES_AND_CHECKSUM = Set.of(Tag.SENDING_TIME, Tag.ORIG_SENDING_TIME, 10);

    private final FixWriter writer = new FixWriter(Fix.VENUE, "CLEARCO");

    @ParameterizedTest
    @EnumSource
    void anEngineNeverSaysAgainThatItHasRejectedAReport(Engine engine, @TempDir Path directory) throws Exception {
        try (ServerSocket port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                StockEngine firm = engine.start(
                        directory,
                        List.of(new InetSocketAddress("127.0.0.1", port.getLocalPort())),
                        1,
                        Map.of("HeartBtInt", "30", "UseDataDictionary", "N"))) {
            port.setSoTimeout(PATIENCE_MILLIS);
            try (Call first = new Call(port.accept())) {
                first.logOn(1);
                long anHourAgo = Clock.SYSTEM.epochNanos() - TimeUnit.HOURS.toNanos(1);
                first.send(writer.begin(Fix.EXECUTION_REPORT, 2, anHourAgo)
                        .text(Tag.EXEC_ID, "1-1")
                        .integer(Tag.SECONDARY_ORDER_ID, 1));
                assertThat(first.next()).isEqualTo("Reject");
                first.socket.getInputStream().readAllBytes(); // Until the engine has hung up.
            }
            try (Call second = new Call(port.accept())) {
                second.logOn(3);
                second.send(writer.begin(Fix.RESEND_REQUEST, 4, Clock.SYSTEM.epochNanos())
                        .integer(Tag.BEGIN_SEQ_NO, 1)
                        .integer(Tag.END_SEQ_NO, 0));
                second.send(writer.begin(Fix.TEST_REQUEST, 5, Clock.SYSTEM.epochNanos())
                        .text(Tag.TEST_REQ_ID, "DONE"));

                assertThat(List.of(second.next(), second.next())).containsExactly("SequenceReset", "Heartbeat");
            }
            assertThat(firm.execIds()).isEmpty();
        }
    }

    /** So whatever a venue does next, it either leaves the one without the report or gives the other a second copy. */
    @ParameterizedTest
    @EnumSource
    void andLooksJustLikeOneThatHasTakenIt(Engine engine, @TempDir Path one, @TempDir Path other) throws Exception {
        assertThat(whatTheNextFrontEndLearns(engine, one, true))
                .isEqualTo(whatTheNextFrontEndLearns(engine, other, false));
    }

    private List<String> whatTheNextFrontEndLearns(Engine engine, Path directory, boolean rejects) throws Exception {
        try (ServerSocket port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                StockEngine firm = engine.start(
                        directory,
                        List.of(new InetSocketAddress("127.0.0.1", port.getLocalPort())),
                        1,
                        Map.of("HeartBtInt", "30", "UseDataDictionary", "N"))) {
            port.setSoTimeout(PATIENCE_MILLIS);
            try (Call first = new Call(port.accept())) {
                first.logOn(1);
                long sentNanos = Clock.SYSTEM.epochNanos() - TimeUnit.HOURS.toNanos(rejects ? 1 : 0);
                first.send(writer.begin(Fix.EXECUTION_REPORT, 2, sentNanos)
                        .text(Tag.EXEC_ID, "1-1")
                        .integer(Tag.SECONDARY_ORDER_ID, 1));
                first.socket.shutdownOutput();
                first.socket.getInputStream().readAllBytes();
            }
            while (true) {
                try (Call next = new Call(port.accept())) {
                    if (!next.hasNext()) {
                        continue; // An engine that is still ending its last call may hang up on this one too.
                    }
                    assertThat(next.next()).isEqualTo("Logon");
                    // A Reject and a Logout use up two of the engine's numbers. So do two Logons that nobody answers.
                    if (next.lastNumber >= 4) {
                        next.accept(4);
                        next.send(writer.begin(Fix.RESEND_REQUEST, 5, Clock.SYSTEM.epochNanos())
                                .integer(Tag.BEGIN_SEQ_NO, 1)
                                .integer(Tag.END_SEQ_NO, 4));
                        assertThat(List.of(next.next(), next.next())).containsExactlyInAnyOrder("2", "SequenceReset");
                        assertThat(firm.execIds()).hasSize(rejects ? 0 : 1);
                        return next.everyFieldButTimes;
                    }
                }
            }
        }
    }

    private final class Call implements AutoCloseable {
        private final Socket socket;
        private final Queue<String> heard = new ArrayDeque<>();
        private final FixReader reader = new FixReader(this::note);
        private final List<String> everyFieldButTimes = new ArrayList<>();
        private long lastNumber;

        Call(Socket socket) throws IOException {
            this.socket = socket;
            socket.setSoTimeout(PATIENCE_MILLIS);
        }

        void logOn(long number) throws IOException {
            assertThat(next()).isEqualTo("Logon");
            accept(number);
        }

        void accept(long number) throws IOException {
            send(writer.begin(Fix.LOGON, number, Clock.SYSTEM.epochNanos())
                    .integer(Tag.ENCRYPT_METHOD, 0)
                    .integer(Tag.HEART_BT_INT, 30));
        }

        void send(FixWriter message) throws IOException {
            socket.getOutputStream()
                    .write(ScriptedVenue.copy(message.finish(), message.offset(), message.length())
                            .byteArray());
        }

        boolean hasNext() throws IOException {
            byte[] bytes = new byte[4_096];
            while (heard.isEmpty()) {
                int length = socket.getInputStream().read(bytes);
                if (length < 0) {
                    return false;
                }
                reader.read(new UnsafeBuffer(bytes), 0, length);
            }
            return true;
        }

        String next() throws IOException {
            assertThat(hasNext()).as("a message before the end").isTrue();
            return heard.remove();
        }

        private void note(FixMessage message) {
            lastNumber = message.integer(Tag.MSG_SEQ_NUM);
            IntStream.range(1, 1_000)
                    .filter(tag -> message.has(tag) && !TIMES_AND_CHECKSUM.contains(tag))
                    .forEach(tag -> everyFieldButTimes.add(tag + "=" + message.text(tag)));
            heard.add(
                    switch (message.type()) {
                        case Fix.LOGON -> "Logon";
                        case Fix.REJECT -> "Reject";
                        case Fix.SEQUENCE_RESET -> "SequenceReset";
                        case Fix.HEARTBEAT -> "Heartbeat";
                        default -> String.valueOf(message.type());
                    });
        }

        @Override
        public void close() throws IOException {
            socket.close();
        }
    }
}
