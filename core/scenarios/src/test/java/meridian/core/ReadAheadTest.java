package meridian.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import meridian.core.fixture.Cores;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.CancelAccountOrderDecoder;
import meridian.protocol.sbe.FixRequestDecoder;
import meridian.protocol.sbe.LiquidateDecoder;
import meridian.protocol.sbe.OnceDecoder;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reading ahead believes whatever a record says, and has lists of fixed lengths. */
class ReadAheadTest {
    private static final int RUN = 200;

    private record Seen(RecordKind kind, int writer, UnsafeBuffer payload) {}

    private final Core core = new Core(Cores.DEAF);
    private final Map<Integer, List<Seen>> byTemplate = new HashMap<>();
    private long passedOn;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void longRunsOfEachKindOfRecordAreOnlyPassedOnHoweverTheyAreSpoilt(long seed) {
        for (long history = seed; !hasEveryWayToNameAnOrder(); history += 100) {
            collect(history, history == seed ? core : new Core(Cores.DEAF));
        }
        long hash = core.stateHash();
        ReadAhead readAhead = core.readingAhead((sequence, time, kind, writer, payload, offset, length) ->
                assertThat(sequence).isEqualTo(++passedOn));
        SplittableRandom random = new SplittableRandom(seed);
        long sent = 0;

        for (List<Seen> alike : byTemplate.values()) {
            for (int flaws : new int[] {0, 1, 8, 64}) {
                for (int count = 0; count < RUN; count++) {
                    Seen seen = alike.get(random.nextInt(alike.size()));
                    byte[] payload = spoilt(seen.payload().byteArray(), flaws, random);
                    int writer = random.nextInt(64) < flaws ? random.nextInt() : seen.writer();
                    int length = flaws == 1 ? Envelope.HEADER_BYTES : payload.length;
                    readAhead.onRecord(++sent, 0, seen.kind(), writer, new UnsafeBuffer(payload), 0, length);
                }
            }
        }
        readAhead.flush();

        assertThat(passedOn).isEqualTo(sent);
        assertThat(core.stateHash()).isEqualTo(hash);
        core.verify();
    }

    private boolean hasEveryWayToNameAnOrder() {
        return byTemplate
                .keySet()
                .containsAll(List.of(
                        OnceDecoder.TEMPLATE_ID,
                        FixRequestDecoder.TEMPLATE_ID,
                        CancelAccountOrderDecoder.TEMPLATE_ID,
                        LiquidateDecoder.TEMPLATE_ID));
    }

    private void collect(long seed, Core into) {
        Cores.generate(seed, 20_000)
                .player()
                .play(Integer.MAX_VALUE, (sequence, time, kind, writer, payload, offset, length) -> {
                    into.onRecord(sequence, time, kind, writer, payload, offset, length);
                    if (length >= Envelope.HEADER_BYTES) {
                        byte[] bytes = new byte[length];
                        payload.getBytes(offset, bytes);
                        byTemplate
                                .computeIfAbsent(Envelope.templateId(payload, offset), template -> new ArrayList<>())
                                .add(new Seen(kind, writer, new UnsafeBuffer(bytes)));
                    }
                });
    }

    /** The header stays. */
    private static byte[] spoilt(byte[] payload, int flaws, SplittableRandom random) {
        byte[] bytes = payload.clone();
        for (int flaw = 0; flaw < flaws && bytes.length > Envelope.HEADER_BYTES; flaw++) {
            bytes[random.nextInt(Envelope.HEADER_BYTES, bytes.length)] = (byte) random.nextInt();
        }
        return bytes;
    }
}
