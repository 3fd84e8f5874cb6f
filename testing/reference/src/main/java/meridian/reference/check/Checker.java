package meridian.reference.check;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.reference.check.Expected.Stream;
import meridian.reference.check.Violations.Kind;
import meridian.reference.model.Exchange;
import meridian.reference.model.HealthWatch;
import org.agrona.DirectBuffer;
import org.agrona.collections.Hashing;

/**
 * Judges a run (docs/checker.md). Feed it the sequence from record 1, during the run or after it, at least as far as
 * anything that a client received; then call {@link #judge}. It is for one thread at a time.
 */
public final class Checker implements RecordHandler, AutoCloseable {
    private static final int MAX_SHARES = 8;
    private static final int ACCOUNTS_WATCHED = 5_000;
    private static final int LEAST_WATCHED_ONE_IN = 16;

    private final Violations violations = new Violations();

    private final Spill spill;
    private final Expected expected;
    private final Conveyor conveyor;
    private final Exchange model;
    private final HealthWatch health;
    private final Feeder feeder;
    private OutputHandler onlooker = OutputHandler.NOBODY;
    private RecordHandler recordsOnlooker;
    private long lastSequence;
    private long lastTimeNanos;

    /** Keeps a scratch file in the directory, of about 45 bytes a record, until it is closed. */
    public Checker(Path scratchDirectory) throws IOException {
        this(scratchDirectory, false, 0);
    }

    /**
     * @param feedDigests whether recordings may hold {@link FeedDigest}s, which takes 24 bytes more for each feed message
     * @param accounts about how many there will be; of many, only a sample is watched for the lag of liquidations
     */
    public Checker(Path scratchDirectory, boolean feedDigests, int accounts) throws IOException {
        spill = new Spill(Files.createDirectories(scratchDirectory).resolve("checker-" + UUID.randomUUID()));
        expected = new Expected(spill, violations, feedDigests);
        conveyor = new Conveyor(expected);
        model = new Exchange(this::onOutput);
        int watchedOneIn =
                Math.min(LEAST_WATCHED_ONE_IN, Integer.highestOneBit(Math.max(1, accounts / ACCOUNTS_WATCHED)));
        health = new HealthWatch(model, accountId -> (Hashing.hash(accountId) & (watchedOneIn - 1)) == 0);
        feeder = new Feeder(model, health);
    }

    private void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        conveyor.onOutput(channel, key, number, message, offset, length);
        health.onOutput(channel, key, number, message, offset, length);
        onlooker.onOutput(channel, key, number, message, offset, length);
    }

    /** For a check of sessions that have no recording. It gets each record, and some records later the model's output for it. */
    public <T extends RecordHandler & OutputHandler> Checker showingAllTo(T check) {
        recordsOnlooker = check;
        onlooker = check;
        return this;
    }

    /** Where an operator may have rejected a record, show the sequence to this first, on any one thread. */
    public RecordHandler votes() {
        return model.votes();
    }

    /** The last record fed. */
    public long sequence() {
        return lastSequence;
    }

    @Override
    public void onRecord(
            long sequence,
            long timeNanos,
            RecordKind kind,
            int writerId,
            DirectBuffer payload,
            int offset,
            int length) {
        if (kind == RecordKind.SERVICE && writerId == 0 && sequence > 1) {
            expected.firstRestart = Math.min(expected.firstRestart, sequence);
        }
        if (sequence != lastSequence + 1) {
            violations.add(Kind.SEQUENCE, "record %d follows record %d", sequence, lastSequence);
        }
        if (timeNanos < lastTimeNanos) {
            violations.add(Kind.SEQUENCE, "time goes back at record %d", sequence);
        }
        lastSequence = sequence;
        lastTimeNanos = timeNanos;
        if (kind == RecordKind.REQUEST) {
            conveyor.onRequest(sequence, writerId, payload, offset, length);
        }
        if (recordsOnlooker != null) {
            recordsOnlooker.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
        }
        feeder.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
    }

    /** Call it once. It reads the recordings on all cores. */
    public Verdict judge(Evidence evidence) {
        feeder.flush();
        conveyor.drain();
        spill.flush();
        if (lastSequence < evidence.drainedThrough()) {
            violations.add(Kind.SEQUENCE, "it ends at record %d, short of %d", lastSequence, evidence.drainedThrough());
        }
        Trial trial = new Trial(evidence, expected, model, violations);
        expected.executions.beginJoin();
        hearings(trial).parallelStream().forEach(Hearing::run);
        trial.findOmissions();
        long fills = expected.executions.finishJoin(trial::wasListening, violations);

        checkModel();
        checkHashes(evidence.hashes());
        List<Verdict.Switch> switches = checkSwitches(trial);
        return new Verdict(
                violations.inWords(),
                violations.counts(),
                violations.firstWrongRecord(),
                trial.sent.sum(),
                trial.unanswered.sum(),
                trial.shed.sum(),
                trial.rejected.sum(),
                fills,
                trial.liquidations.sum(),
                LiquidationLag.of(health.waitsNanos()),
                switches);
    }

    @Override
    public void close() throws IOException {
        conveyor.close();
        spill.close();
    }

    /** Each share decodes its whole recording, so a recording gets no more shares than it can keep cores busy. */
    private static List<Hearing> hearings(Trial trial) {
        long allBytes = trial.evidence.recordings().stream()
                .mapToLong(path -> path.toFile().length())
                .sum();
        List<Hearing> hearings = new ArrayList<>();
        for (Path recording : trial.evidence.recordings()) {
            long fairCores = Runtime.getRuntime().availableProcessors()
                    * recording.toFile().length()
                    / (allBytes + 1);
            int shares = (int) Math.min(MAX_SHARES, fairCores + 1);
            for (int share = 0; share < shares; share++) {
                hearings.add(new Hearing(trial, recording, share, shares));
            }
        }
        return hearings;
    }

    /** Clients' bytes equal the model's, so what holds for the model's money and books holds for what they were told. */
    private void checkModel() {
        model.missingMoney()
                .forEach((assetId, atoms) ->
                        violations.add(Kind.MONEY, "%d atoms of asset %d are missing", atoms, assetId));
        model.unbackedMoney()
                .forEach((assetId, atoms) -> violations.add(
                        Kind.MONEY, "%d more atoms of asset %d could be withdrawn than there are", atoms, assetId));
        expected.keys(Stream.BOOKS).parallelStream().forEach(instrumentId -> {
            Spill.Cursor fingerprints = expected.cursor(Stream.BOOKS, instrumentId);
            if (fingerprints.get(fingerprints.size())
                    != RebuiltBook.fingerprint(side -> model.book(instrumentId, side))) {
                violations.add(Kind.BOOK, "the model's feed %d does not describe the model's book", instrumentId);
            }
        });
    }

    private void checkHashes(List<Evidence.HashReport> reports) {
        Collection<List<Evidence.HashReport>> bySequence = reports.stream()
                .collect(Collectors.groupingBy(Evidence.HashReport::sequence))
                .values();
        if (bySequence.stream().noneMatch(group -> group.size() > 1)) {
            violations.add(Kind.HASH, "no two replicas reported a hash at the same number");
        }
        for (List<Evidence.HashReport> group : bySequence) {
            if (group.stream().map(Evidence.HashReport::hash).distinct().count() > 1) {
                violations.add(Kind.HASH, "replicas disagree: %s", group);
            }
        }
    }

    private List<Verdict.Switch> checkSwitches(Trial trial) {
        Predicate<Verdict.Switch> inRun = boundary -> boundary.sequence() > trial.evidence.recordedAfter()
                && boundary.sequence() <= trial.evidence.drainedThrough();
        List<Verdict.Switch> seen =
                trial.rules.switches(violations).stream().filter(inRun).toList();
        List<Verdict.Switch> sequenced =
                expected.rules.switches(violations).stream().filter(inRun).toList();
        if (!seen.equals(sequenced)) {
            violations.add(Kind.SWITCH, "clients saw %s, but the sequence has %s", seen, sequenced);
        }
        return seen;
    }
}
