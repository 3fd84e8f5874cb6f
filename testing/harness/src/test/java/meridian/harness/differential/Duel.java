package meridian.harness.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import meridian.core.Core;
import meridian.protocol.Envelope;
import meridian.protocol.OutputHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.LiquidateDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.OrderCancelledDecoder;
import meridian.protocol.sbe.OrderFilledDecoder;
import meridian.protocol.sbe.RejectedDecoder;
import meridian.protocol.sbe.RejectionVoteEncoder;
import meridian.protocol.sbe.TimelineStartedDecoder;
import meridian.reference.check.Messages;
import meridian.reference.generate.Feature;
import meridian.reference.generate.SequenceGenerator;
import meridian.reference.model.Case;
import meridian.reference.model.Exchange;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Gives one generated sequence to both the core and the model, and stops at the first record on which they differ. */
final class Duel {
    private static final int RECORDS_BETWEEN_AUDITS = 5_000;
    private static final int AUDITS_BETWEEN_RESTORES = 4;
    private static final int OPENING_RECORDS = 1_000;
    private static final int REJECT_ONE_IN = 2_000;
    /** Of outputs, so that restores come mostly where much is going on. */
    private static final int RESTORE_ONE_IN = Integer.getInteger("differential.restoreOneIn", 30_000);

    /** Prints every record and output from this number on. */
    private static final long TRACE_FROM = Long.getLong("differential.traceFrom", Long.MAX_VALUE);

    /** How often each reject reason, cancel reason, kind of liquidity and {@link Case} came up. */
    final Map<Enum<?>, Long> reached = new HashMap<>();

    long records;

    private final long seed;
    private final boolean versionFour;
    /** Chooses the records that are rejected, and those after which the core is restored. */
    private final SplittableRandom chance;

    private final Outputs outputs = new Outputs();
    private final OutputHandler coreOutput = Output.collectInto(outputs.ofCore);
    private final SequenceGenerator generator;
    private final Exchange model;
    /** Runs from the first record on, to show that restoring the other from snapshots leaves no trace in its chain. */
    private final Core unbroken = new Core((channel, key, number, message, offset, length) -> {});

    private Core core = new Core(coreOutput);

    Duel(long seed, Set<Feature> features) {
        versionFour = !features.isEmpty();
        chance = new SplittableRandom(seed);
        this.seed = seed;
        generator = new SequenceGenerator(seed, true, features, this::onRecord);
        model = new Exchange(Output.collectInto(outputs.ofModel));
    }

    void run(int wanted) {
        for (int audit = 1; audit * RECORDS_BETWEEN_AUDITS <= wanted; audit++) {
            generator.generateUpTo((long) audit * RECORDS_BETWEEN_AUDITS);
            assertThat(model.missingMoney()).as("seed %d: missing money", seed).isEmpty();
            assertThat(model.unbackedMoney())
                    .as("seed %d: unbacked money", seed)
                    .isEmpty();
            assertThat(IntStream.of(core.control().witnesses()).boxed())
                    .as("seed %d: the witnesses", seed)
                    .containsExactlyInAnyOrderElementsOf(model.witnesses());
            assertThat(core.chain())
                    .as("seed %d: the restored core's chain", seed)
                    .isEqualTo(unbroken.chain());
            if (audit % AUDITS_BETWEEN_RESTORES == 0) {
                restore();
            }
        }
        Arrays.stream(Case.values())
                .filter(turn -> model.timesReached(turn) > 0)
                .forEach(turn -> reached.put(turn, model.timesReached(turn)));
    }

    private void restore() {
        try {
            ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
            core.writeSnapshot(snapshot);
            core = Core.readSnapshot(new ByteArrayInputStream(snapshot.toByteArray()), coreOutput);
        } catch (IOException | RuntimeException e) {
            throw new AssertionError("seed %d, the snapshot after record %d".formatted(seed, records), e);
        }
    }

    /** As if it were poisoned, and every witness had voted against it. */
    private void reject(long sequence, long timelineId) {
        UnsafeBuffer vote =
                new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + RejectionVoteEncoder.BLOCK_LENGTH]);
        new RejectionVoteEncoder()
                .wrapAndApplyHeader(vote, 0, new MessageHeaderEncoder())
                .recordSequence(sequence)
                .timelineId(timelineId);
        for (int witness : model.witnesses()) {
            model.votes().onRecord(sequence + 1, 0, RecordKind.SERVICE, witness, vote, 0, vote.capacity());
        }
        core.reject(sequence);
        unbroken.reject(sequence);
    }

    private void onRecord(
            long sequence,
            long timeNanos,
            RecordKind kind,
            int writerId,
            DirectBuffer payload,
            int offset,
            int length) {
        Supplier<String> where = () -> "seed %d, record %d, %s from %d: %s"
                .formatted(seed, sequence, kind, writerId, Messages.describe(Output.copy(payload, offset, length)));
        records = sequence;
        if (versionFour
                && sequence > OPENING_RECORDS
                && (kind == RecordKind.REQUEST || kind == RecordKind.TICK)
                && chance.nextInt(REJECT_ONE_IN) == 0) {
            reject(sequence, model.timelineId());
        } else if (seed >= SequenceGenerator.VERSION_SEVEN
                && sequence > OPENING_RECORDS
                && kind == RecordKind.SERVICE
                && length >= Envelope.MIN_REQUEST_BYTES
                && Envelope.templateId(payload, offset) == LiquidateDecoder.TEMPLATE_ID
                && chance.nextInt(REJECT_ONE_IN / 2) == 0) {
            reject(sequence, model.timelineId());
        } else if (seed >= SequenceGenerator.VERSION_FIVE
                && sequence > OPENING_RECORDS
                && kind != RecordKind.REQUEST
                && chance.nextInt(10) == 0) {
            if (kind == RecordKind.LOGIN || kind == RecordKind.LOGOUT) {
                reject(sequence, model.timelineId());
            } else if (writerId == 0
                    && length >= Envelope.MIN_REQUEST_BYTES
                    && Envelope.templateId(payload, offset) == TimelineStartedDecoder.TEMPLATE_ID) {
                reject(
                        sequence,
                        payload.getLong(
                                offset + Envelope.HEADER_BYTES + TimelineStartedDecoder.timelineIdEncodingOffset()));
            }
        }
        outputs.clear();
        try {
            model.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
            core.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
            unbroken.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
        } catch (RuntimeException e) {
            throw new AssertionError(where.get(), e);
        }
        if (sequence >= TRACE_FROM) {
            System.out.println(where.get());
            outputs.ofModel.forEach(output -> System.out.println("    " + output));
        }
        outputs.firstDifference().ifPresent(pair -> {
            throw new AssertionError("%s%n%s".formatted(where.get(), pair));
        });
        if (core.footprintBytes() != model.footprintBytes()) {
            throw new AssertionError("%s%n  the model's footprint is %d, and the core's %d"
                    .formatted(where.get(), model.footprintBytes(), core.footprintBytes()));
        }
        for (Output output : outputs.ofModel) {
            UnsafeBuffer message = output.message();
            generator.onOutput(output.channel(), output.key(), output.number(), message, 0, message.capacity());
            note(message);
        }
        if (versionFour && chance.nextDouble() * RESTORE_ONE_IN < Math.min(2_000, outputs.ofCore.size())) {
            restore();
        }
    }

    private void note(DirectBuffer message) {
        int template = Messages.template(message);
        if (template == RejectedDecoder.TEMPLATE_ID) {
            count(Messages.read(new RejectedDecoder(), message).reason());
        } else if (template == OrderCancelledDecoder.TEMPLATE_ID) {
            count(Messages.read(new OrderCancelledDecoder(), message).reason());
        } else if (template == OrderFilledDecoder.TEMPLATE_ID) {
            count(Messages.read(new OrderFilledDecoder(), message).liquidity());
        }
    }

    private void count(Enum<?> outcome) {
        reached.merge(outcome, 1L, Long::sum);
    }
}
