package meridian.core;

import static meridian.core.fixture.Exchange.DOLLARS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import meridian.core.fixture.Sender;
import meridian.protocol.OutputHandler;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.SessionKind;
import meridian.reference.model.Exchange;
import org.junit.jupiter.api.Test;

/** The generated sequences have only three feeds, so the model is asked here about eight that come and go. */
class ManyFeedsTest {
    private static final int FIRST_FEED = 100;
    private static final int FEEDS = 8;
    private static final int BOOKS = 2;

    @Test
    void theCoreAndTheModelAgree() {
        for (int seed = 0; seed < 100; seed++) {
            play(seed);
        }
    }

    private static void play(int seed) {
        List<String> fromCore = new ArrayList<>();
        List<String> fromModel = new ArrayList<>();
        Core core = new Core(into(fromCore));
        Exchange model = new Exchange(into(fromModel));
        Sender send = new Sender((sequence, time, kind, writer, payload, offset, length) -> {
            core.onRecord(sequence, time, kind, writer, payload, offset, length);
            model.onRecord(sequence, time, kind, writer, payload, offset, length);
            assertThat(fromCore)
                    .as("seed %d, record %d", seed, sequence)
                    .containsExactlyInAnyOrderElementsOf(fromModel);
            fromCore.clear();
            fromModel.clear();
        });
        send.genesis(Core.newestRules());
        send.listAsset(DOLLARS, 0);
        for (int book = 1; book <= BOOKS; book++) {
            send.listing(book, InstrumentKind.Perpetual, 0, 100).indexStepBps((short) 250);
            send.request(Sender.OPERATOR);
        }
        for (int feed = FIRST_FEED; feed < FIRST_FEED + FEEDS; feed++) {
            send.openSession(feed, SessionKind.PriceFeed, 0);
        }

        SplittableRandom random = new SplittableRandom(seed);
        int feed = FIRST_FEED;
        for (int turn = 0; turn < 500; turn++) {
            send.advance(random.nextInt(4) * 100_000_000L);
            feed = random.nextInt(4) > 0 ? FIRST_FEED + random.nextInt(FEEDS) : feed;
            if (turn % 50 == 0) {
                int[] feeds = random.ints(random.nextInt(16), FIRST_FEED, FIRST_FEED + FEEDS)
                        .distinct()
                        .limit(7)
                        .toArray();
                send.setFeeds(1 + random.nextInt(BOOKS), feeds);
                send.listing(10 + turn, InstrumentKind.Perpetual, 0, 100).quorum((short) random.nextInt(FEEDS));
                send.request(Sender.OPERATOR);
            } else if (random.nextInt(20) > 0) {
                send.index(feed, 1 + random.nextInt(BOOKS), 94 + random.nextInt(12), send.nowNanos());
            } else {
                int other = FIRST_FEED + random.nextInt(FEEDS);
                send.disable(other, random.nextInt(4) == 0 ? Flag.Yes : Flag.No);
                send.login(other);
            }
        }
    }

    private static OutputHandler into(List<String> outputs) {
        return (channel, key, number, message, offset, length) -> {
            byte[] bytes = new byte[length];
            message.getBytes(offset, bytes);
            outputs.add(
                    channel + " " + key + " " + number + " " + HexFormat.of().formatHex(bytes));
        };
    }
}
