import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import meridian.client.OperatorRequests;
import meridian.client.Response;
import meridian.client.Responses;
import meridian.core.Core;
import meridian.core.ReadAhead;
import meridian.harness.traffic.*;
import meridian.harness.workload.Workload;
import meridian.harness.workload.WorkloadFile;
import meridian.protocol.*;
import meridian.protocol.sbe.*;
import meridian.sequencer.numbering.Entry;
import meridian.sequencer.numbering.Numbering;
import meridian.sequencer.numbering.NumberingState;
import meridian.stream.block.Block;
import meridian.stream.block.RecordCursor;
import meridian.stream.ingress.Batch;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongHashSet;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Plays a workload's first two phases, in venue time, through a model of the front ends: a queue for each session, fair
 * turns up to a capacity, and shedding after a second. The same decisions are written to one log for each way of saying
 * "shed", and the real numbering and core are then timed on each log.
 *
 * <p>Arguments: the workload, the capacity a second, seconds of outage, and what is shed once a session's oldest request
 * has waited a second: all that it has had waiting for so many milliseconds.
 */
public final class Folds {
    static final long MILLI = 1_000_000, SECOND = 1_000 * MILLI, START = 1_800_000_000 * SECOND;

    /** In place of the length of a run. */
    static final int LATE = 0, USELESS_CANCEL = -1;

    enum Way { LATE_ORDERS, SHED, FOLDS, FOLDS_WITH_CANCELS }

    record Waiting(long nanos, long id, UnsafeBuffer bytes) {}

    final Map<Way, Log> logs = new EnumMap<>(Way.class);
    final Core core = new Core(this::onOutput);
    final UnsafeBuffer scratch = new UnsafeBuffer(new byte[1024]);
    final Workload workload;
    final OrderFlow flow;
    final Trader[] traders;
    final long[] ids;
    final List<ArrayDeque<Waiting>> queues = new ArrayList<>();
    final List<LongHashSet> shedOrders = new ArrayList<>();
    final ArrayDeque<Integer> turns = new ArrayDeque<>();
    Response operatorsAnswer;
    long now = START, offered, shed, carriedCancels, uselessCancels;

    Folds(Workload workload) {
        this.workload = workload;
        flow = new OrderFlow(workload, new Share(0, 1));
        traders = new Trader[workload.sessions()];
        Arrays.setAll(traders, Trader::new);
        ids = new long[traders.length];
        for (Trader unused : traders) {
            queues.add(new ArrayDeque<>());
            shedOrders.add(new LongHashSet());
        }
        for (Way way : Way.values()) logs.put(way, new Log());
    }

    public static void main(String[] args) throws Exception {
        Folds folds = new Folds(WorkloadFile.parse(java.nio.file.Files.readString(Path.of(args[0]))));
        folds.play(Long.parseLong(args[1]), Long.parseLong(args[2]) * SECOND, Long.parseLong(args[3]) * MILLI);
        System.out.printf("%,d requests, %,d orders shed; among those %,d cancels, of which %,d named a shed order%n",
                folds.offered, folds.shed, folds.carriedCancels, folds.uselessCancels);
        for (int round = 0; round < 3; round++) {
            for (Way way : Way.values()) folds.logs.get(way).time(way.name(), folds.offered);
        }
        if (args.length > 4) folds.timeEachKindAlone();
    }

    void play(long capacity, long outageNanos, long sheddingAge) {
        IndexPrices index = open();
        Timeline timeline = new Timeline(workload.phases());
        Schedule schedule = new Schedule(workload, new Share(0, 1));
        long start = now, from = timeline.startNanos(1);
        long until = outageNanos == 0 ? timeline.startNanos(2) : from + outageNanos + 2 * SECOND;
        for (long nanos = 0; nanos < until; nanos += MILLI) {
            now = start + nanos;
            logs.values().forEach(log -> log.endEntry(now));
            if (nanos == from) {
                flow.enter(timeline.phase(1));
                logs.values().forEach(Log::startMeasuring);
                offered = 0;
            }
            for (; schedule.dueNanos() <= nanos; schedule.advance(), offered++) {
                int trader = schedule.trader();
                flow.write(traders[trader], ids[trader] + 1, schedule.kind(), schedule.instrumentId());
                if (queues.get(trader).isEmpty()) turns.add(trader);
                queues.get(trader).add(written(trader));
            }
            if (nanos >= from && nanos < from + outageNanos) continue;
            if (nanos % (IndexPrices.BEAT_MILLIS * MILLI) == 0) index.publishNext(1);
            if (nanos % (10 * MILLI) == 0) {
                turns.forEach(trader -> shedIfLate(trader, sheddingAge));
                turns.removeIf(trader -> queues.get(trader).isEmpty());
            }
            for (long credits = capacity / 1_000; credits > 0 && !turns.isEmpty(); credits--) {
                int trader = turns.remove();
                admit(trader, queues.get(trader).remove());
                if (!queues.get(trader).isEmpty()) turns.add(trader);
            }
        }
        logs.values().forEach(log -> log.endEntry(now));
    }

    void shedIfLate(int trader, long age) {
        ArrayDeque<Waiting> queue = queues.get(trader);
        int session = Market.sessionId(trader);
        if (now - queue.element().nanos < SECOND) return;
        while (!queue.isEmpty() && now - queue.element().nanos >= age) {
            Waiting request = queue.remove();
            if (Envelope.isSheddable(request.bytes, 0, request.bytes.capacity())) {
                shed++;
                if (Envelope.templateId(request.bytes, 0) == NewOrderDecoder.TEMPLATE_ID) shedOrders.get(trader).add(request.id);
                Envelope.setDeadline(request.bytes, 0, 1);
                logs.get(Way.LATE_ORDERS).request(session, request.bytes, request.bytes.capacity());
                logs.get(Way.FOLDS).fold(session, request.id);
                logs.get(Way.FOLDS_WITH_CANCELS).fold(session, request.id);
                int length = Envelope.writeShed(scratch, 0, request.id);
                logs.get(Way.SHED).request(session, scratch, length);
                apply(RecordKind.REQUEST, session, scratch, length);
                continue;
            }
            boolean useless = Envelope.templateId(request.bytes, 0) == CancelOrderDecoder.TEMPLATE_ID
                    && shedOrders.get(trader).remove(request.bytes.getLong(16));
            carriedCancels++;
            uselessCancels += useless ? 1 : 0;
            for (Way way : Way.values()) {
                if (useless && way == Way.FOLDS_WITH_CANCELS) logs.get(way).fold(session, request.id);
                else logs.get(way).request(session, request.bytes, request.bytes.capacity());
            }
            apply(RecordKind.REQUEST, session, request.bytes, request.bytes.capacity());
        }
        logs.values().forEach(Log::endFold);
    }

    /** Two million IDs of one kind after the log so far, from sessions drawn as the workload draws them. */
    void timeEachKindAlone() {
        for (int round = 0; round < 3; round++) {
            for (int run : new int[] {LATE, USELESS_CANCEL, 1, 2, 4, 64}) {
                Log log = logs.get(Way.SHED).continued();
                long[] next = ids.clone();
                for (int trader = 0; trader < next.length; trader++) next[trader] -= queues.get(trader).size();
                Schedule schedule = new Schedule(workload, new Share(0, 1));
                for (long sent = 0; sent < 2_000_000; schedule.advance()) {
                    int trader = schedule.trader(), session = Market.sessionId(trader);
                    if (run == USELESS_CANCEL) {
                        flow.writeIdleCancel(++next[trader]);
                        flow.request().buffer().putLong(16, next[trader] - 1);
                        log.request(session, flow.request().buffer(), flow.request().length());
                    } else if (run == LATE) {
                        flow.writeOpeningOrder(traders[trader], ++next[trader]);
                        Envelope.setDeadline(flow.request().buffer(), 0, 1);
                        log.request(session, flow.request().buffer(), flow.request().length());
                    }
                    for (int each = 0; each < run; each++) log.fold(session, ++next[trader]);
                    log.endFold();
                    if ((sent += Math.max(1, run)) % 512 == 0) log.endEntry(now);
                }
                log.endEntry(now);
                log.time(run == LATE ? "only late orders" : run == USELESS_CANCEL ? "only useless cancels"
                        : run == 1 ? "only Shed" : "only folds of " + run, 2_000_000);
            }
        }
    }

    IndexPrices open() {
        var genesis = Envelope.begin(new GenesisEncoder(), new MessageHeaderEncoder(), scratch, 0);
        genesis.rules((short) Core.newestRules()).witnesses(0, (short) 11);
        everywhere(RecordKind.SERVICE, 11, scratch, 8 + genesis.sbeBlockLength());
        login(Market.OPERATOR_SESSION);
        new Opening(workload, session -> new byte[Credential.LENGTH], operator(Market.OPERATOR_SESSION)).open();
        login(Market.PRICE_FEED_SESSION);
        for (int trader = 0; trader < traders.length; trader++) login(Market.sessionId(trader));
        for (int sent = 0; sent < flow.wantedOrders(); sent++) {
            int trader = sent / 8 % traders.length;
            flow.writeOpeningOrder(traders[trader], ids[trader] + 1);
            admit(trader, written(trader));
        }
        return new IndexPrices(workload, operator(Market.PRICE_FEED_SESSION));
    }

    Waiting written(int trader) {
        byte[] bytes = new byte[flow.request().length()];
        flow.request().buffer().getBytes(0, bytes);
        return new Waiting(now, ++ids[trader], new UnsafeBuffer(bytes));
    }

    void admit(int trader, Waiting request) {
        everywhere(RecordKind.REQUEST, Market.sessionId(trader), request.bytes, request.bytes.capacity());
    }

    void login(int session) {
        Envelope.begin(new LoginEncoder(), new MessageHeaderEncoder(), scratch, 0).gatewayId((short) 11).gatewayIncarnation(1);
        everywhere(RecordKind.LOGIN, session, scratch, 8 + LoginEncoder.BLOCK_LENGTH);
    }

    void everywhere(RecordKind kind, int writer, DirectBuffer payload, int length) {
        logs.values().forEach(log -> log.add(kind, writer, payload, length));
        apply(kind, writer, payload, length);
    }

    void apply(RecordKind kind, int writer, DirectBuffer payload, int length) {
        core.onRecord(core.sequence() + 1, now, kind, writer, payload, 0, length);
    }

    void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        if (channel != Channel.RESPONSE) return;
        if (key < Market.sessionId(0)) operatorsAnswer = Responses.decode(number, message, offset);
        else flow.onResponse(traders[key - Market.sessionId(0)], message, offset);
    }

    OperatorRequests operator(int session) {
        return new OperatorRequests() {
            long id;

            protected CompletableFuture<Response.Done> call(Consumer<UnsafeBuffer> encode) {
                scratch.setMemory(0, scratch.capacity(), (byte) 0);
                encode.accept(scratch);
                scratch.putLong(Envelope.REQUEST_ID_OFFSET, ++id);
                everywhere(RecordKind.REQUEST, session, scratch, 8 + scratch.getShort(0));
                return CompletableFuture.completedFuture((Response.Done) operatorsAnswer);
            }

            public void awaitOutcomes(Duration timeout) {}
        };
    }

    /** Raft entries of one batch each. */
    static final class Log {
        final List<UnsafeBuffer> entries = new ArrayList<>();
        final Batch batch = new Batch();
        final UnsafeBuffer fold = new UnsafeBuffer(new byte[20]);
        long now = START, records, folds, foldedIds, foldId;
        int firstMeasured, foldSession, foldCount;

        Log() {
            batch.begin(1, 1);
        }

        Log continued() {
            Log log = new Log();
            log.entries.addAll(entries);
            log.now = now;
            log.batch.begin(1, entries.size() + 1);
            log.startMeasuring();
            return log;
        }

        void startMeasuring() {
            firstMeasured = entries.size();
            records = 0;
        }

        void fold(int session, long id) {
            foldSession = session;
            if (foldCount++ == 0) foldId = id;
        }

        /** A run of one is a plain Shed. A longer one has its count appended. */
        void endFold() {
            if (foldCount == 0) return;
            Envelope.writeShed(fold, 0, foldId);
            fold.putInt(16, foldCount);
            fold.putShort(0, (short) (foldCount == 1 ? 8 : 12));
            add(RecordKind.REQUEST, foldSession, fold, foldCount == 1 ? 16 : 20);
            folds++;
            foldedIds += foldCount;
            foldCount = 0;
        }

        void request(int session, DirectBuffer payload, int length) {
            endFold();
            add(RecordKind.REQUEST, session, payload, length);
        }

        void add(RecordKind kind, int writer, DirectBuffer payload, int length) {
            if (!batch.hasRoomFor(length)) endEntry(now);
            boolean request = kind == RecordKind.REQUEST;
            batch.add(kind, writer, request ? 1 : 0, request ? Envelope.requestId(payload, 0) : 0, payload, 0, length);
            records++;
        }

        void endEntry(long nextNanos) {
            if (batch.length() > Batch.HEADER_BYTES) {
                UnsafeBuffer entry = new UnsafeBuffer(new byte[Entry.HEADER_BYTES + batch.length()]);
                Entry.putHeader(entry, false, now);
                entry.putBytes(Entry.HEADER_BYTES, batch.bytes(), 0, batch.length());
                entries.add(entry);
                batch.begin(1, entries.size() + 1);
            }
            now = nextNanos;
        }

        void time(String name, long requests) {
            long[] outcomes = {0};
            Core core = new Core((channel, key, number, message, offset, length) ->
                    outcomes[0] += channel == Channel.RESPONSE && Envelope.outcomeId(message, offset) != 0 ? 1 : 0);
            ReadAhead ahead = core.readingAhead(core);
            Numbering numbering = new Numbering(NumberingState.EMPTY);
            RecordCursor cursor = new RecordCursor();
            long numberingNanos = 0, coreNanos = 0, bytes = 0;
            for (int index = 0; index < entries.size(); index++) {
                if (index == firstMeasured) numberingNanos = coreNanos = bytes = outcomes[0] = 0;
                long before = System.nanoTime();
                Block block = numbering.apply(entries.get(index));
                long numbered = System.nanoTime();
                cursor.open(block, block.firstSequence()).deliver(ahead, block.count());
                ahead.flush();
                coreNanos += System.nanoTime() - numbered;
                numberingNanos += numbered - before;
                bytes += entries.get(index).capacity();
            }
            System.out.printf("%-20s for each request: %.3f records, %5.1f bytes of log, numbering %3d ns, core %4d ns; mean run %.2f; %,d outcomes%n",
                    name, (double) records / requests, (double) bytes / requests, numberingNanos / requests,
                    coreNanos / requests, (double) foldedIds / Math.max(1, folds), outcomes[0]);
        }
    }
}
