package meridian.core;

import static meridian.reference.generate.SequenceGenerator.VERSION_FIVE;
import static meridian.reference.generate.SequenceGenerator.VERSION_FOUR;
import static meridian.reference.generate.SequenceGenerator.VERSION_SEVEN;
import static meridian.reference.generate.SequenceGenerator.VERSION_SIX;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import meridian.core.fixture.Cores;
import meridian.core.fixture.EarlierCore;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Tape;
import meridian.protocol.Channel;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.DoneDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.version.KnownVersions;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** No record may make the core throw, lose money or leave a request without its one outcome. See docs/core.md. */
@Tag("slow")
class CoreFuzzTest {
    private static final int HEADER = MessageHeaderEncoder.ENCODED_LENGTH;
    private static final int OPENING_RECORDS = 2_000;
    private static final int CHOICE_BYTES = 4_000;
    private static final List<Opening> OPENINGS = List.of(
            opening(3),
            opening(VERSION_FOUR + 1),
            opening(VERSION_FOUR + 3),
            opening(VERSION_FIVE + 1),
            opening(VERSION_SIX + 1),
            opening(VERSION_SEVEN + 1));

    private record Opening(byte[] snapshot, Tape.Player rest) {}

    /** The bytes choose how to spoil the records that follow, since bytes from nowhere would seldom pass the first check. */
    // JAZZER_FUZZ=1 steers the inputs towards code that they have not reached; how much more that finds was not
    // measured. It is off because the search is random and its agent slows every other test. Turn it on, for this test
    // alone, after changing what it reads (journal/101).
    @EnabledIfEnvironmentVariable(
            named = "JAZZER_FUZZ",
            matches = "1",
            disabledReason = "its agent slows every other test")
    @FuzzTest(maxDuration = "60s")
    void spoiledRecords(FuzzedDataProvider data) throws IOException {
        byte[] pattern = data.consumeRemainingAsBytes();
        // The fuzzer starts with a few bytes. Repeated, they reach as many records as a long input would.
        byte[] choices = new byte[pattern.length == 0 ? 0 : CHOICE_BYTES];
        for (int index = 0; index < choices.length; index++) {
            choices[index] = pattern[index % pattern.length];
        }
        for (Opening opening : OPENINGS) {
            run(opening, choices);
        }
    }

    @Test
    void randomlySpoiledRecords() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 200; round++) {
            byte[] choices = new byte[CHOICE_BYTES];
            random.nextBytes(choices);
            for (Opening opening : OPENINGS) {
                run(opening, choices);
            }
        }
    }

    private static void run(Opening opening, byte[] bytes) throws IOException {
        ByteBuffer choices = ByteBuffer.wrap(bytes);
        int[] outcomes = {0};
        Core core = Core.readSnapshot(
                new ByteArrayInputStream(opening.snapshot),
                (channel, key, number, message, offset, length) -> outcomes[0] += channel == Channel.RESPONSE
                                && message.getLong(offset + HEADER + DoneDecoder.clientOrderIdEncodingOffset()) != 0
                        ? 1
                        : 0);
        ReadAhead readAhead = core.readingAhead(EarlierCore.checking(core, core));
        Tape.Player player = opening.rest.copy();
        try {
            while (choices.remaining() >= 3 + Long.BYTES && player.hasMore()) {
                player.play(1, (sequence, time, kind, writer, payload, offset, length) -> {
                    UnsafeBuffer record = new UnsafeBuffer(new byte[1_024]);
                    record.putBytes(0, payload, offset, length);
                    int how = choices.get() & 0xFF;
                    int where = (choices.get() & 0xFF) % (length + 1);
                    int spoiledWriter = how % 16 == 0 ? choices.get() : writer;
                    RecordKind spoiledKind = how % 16 == 1 ? RecordKind.of(where % RecordKind.values().length) : kind;
                    spoil(record, how % 16, where, choices);
                    int expected = spoiledKind == RecordKind.REQUEST && core.session(spoiledWriter) != null ? 1 : 0;
                    outcomes[0] = 0;
                    readAhead.onRecord(
                            sequence,
                            time,
                            spoiledKind,
                            spoiledWriter,
                            record,
                            0,
                            how % 16 == 2 ? where + how / 16 : length);
                    readAhead.flush();
                    assertThat(outcomes[0]).isEqualTo(expected);
                });
            }
        } catch (UnknownRulesException allowed) {
            assertThat(allowed.version()).isGreaterThan(Core.newestRules());
        } catch (UnknownVersionException allowed) {
            assertThat(allowed.version()).isGreaterThan(KnownVersions.ALL.newest());
        }
        Exchange.checkInvariants(core);
        assertThat(Cores.copy(core).stateHash()).isEqualTo(core.stateHash());
    }

    private static void spoil(UnsafeBuffer record, int how, int where, ByteBuffer choices) {
        switch (how) {
            case 3, 4, 5 -> record.putByte(where, choices.get());
            case 6 -> record.putLong(where, choices.getLong());
            case 7 -> record.putLong(where, Long.MAX_VALUE + choices.get());
            case 8 -> record.putByte(MessageHeaderEncoder.templateIdEncodingOffset(), (byte) (choices.get() & 0x7F));
            default -> {}
        }
    }

    private static Opening opening(long seed) {
        Tape.Player player = Cores.generate(seed, 2 * OPENING_RECORDS).player();
        Core core = new Core(Cores.DEAF);
        player.play(OPENING_RECORDS, core);
        try {
            return new Opening(Cores.snapshot(core), player);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
