package meridian.harness.feeds;

import static meridian.harness.feeds.FeedsFuzzer.DROP_COPY;
import static meridian.harness.feeds.FeedsFuzzer.LOGGED_IN;
import static meridian.harness.feeds.FeedsFuzzer.MARKET_DATA;
import static meridian.harness.feeds.FeedsFuzzer.RISK;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;

/** Runs the fuzz target on damaged copies of good conversations, which needs no fuzzer. */
class HostileInputTest {
    private static final List<byte[]> SEEDS = List.of(
            input(RISK, FeedsFuzzer.soupLogin()),
            input(RISK + LOGGED_IN, hex("55 1400e60007000200 0100000000000000 0000000000000000 0a000000")),
            input(RISK + LOGGED_IN, hex("55 1000e70007000200 0100000000000000 0000000000000000")),
            input(RISK + LOGGED_IN, hex("55 1000e80007000200 0100000000000000 0000000000000000")),
            input(MARKET_DATA + LOGGED_IN, hex("55 0b00c80007000200 0100 01 0000000000000000")),
            input(MARKET_DATA + LOGGED_IN, hex("55 0b00c80007000200 0100 02 0100000000000000")),
            input(MARKET_DATA + LOGGED_IN, hex("55 0200c90007000200 0100")),
            input(DROP_COPY, FeedsFuzzer.fix(FeedsFuzzer.logon())),
            input(DROP_COPY, ascii(FeedsFuzzer.logon())),
            input(DROP_COPY + LOGGED_IN, ascii("35=2|34=2|7=1|16=3|")),
            input(DROP_COPY + LOGGED_IN, ascii("35=1|34=2|43=Y|112=ping|")));

    /** Writes the seeds into a directory, as Jazzer's first corpus. */
    public static void main(String[] arguments) throws IOException {
        for (int index = 0; index < SEEDS.size(); index++) {
            Files.write(Path.of(arguments[0], "seed-" + index), SEEDS.get(index));
        }
    }

    @AfterAll
    static void close() {
        FeedsFuzzer.closeVenue();
    }

    @Test
    void noBytesFromAClientMakeARoleThrow() {
        Random random = new Random(1);
        for (int round = 0; round < 5_000; round++) {
            byte[] input = SEEDS.get(round % SEEDS.size()).clone();
            for (int damage = random.nextInt(3); damage > 0; damage--) {
                input[1 + random.nextInt(input.length - 1)] = (byte) random.nextInt();
            }
            assertThatCode(() -> FeedsFuzzer.fuzzerTestOneInput(input))
                    .as(HexFormat.of().formatHex(input))
                    .doesNotThrowAnyException();
        }
    }

    private static byte[] input(int choice, byte[] frame) {
        return ByteBuffer.allocate(2 + frame.length)
                .put((byte) choice)
                .put((byte) frame.length)
                .put(frame)
                .array();
    }

    private static byte[] hex(String digits) {
        return HexFormat.of().parseHex(digits.replace(" ", ""));
    }

    private static byte[] ascii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
