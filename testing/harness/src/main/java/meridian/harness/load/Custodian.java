package meridian.harness.load;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import meridian.client.OperatorRequests;
import meridian.client.Response;
import meridian.client.Responses;
import meridian.client.SessionConfig;
import meridian.client.session.Session;
import meridian.client.session.SessionListener;
import meridian.harness.traffic.Withdrawals;
import meridian.harness.workload.Workload;
import meridian.operator.OperatorException;
import meridian.platform.Daemons;
import meridian.platform.net.ClientNetwork;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.reference.record.Recorder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Sends a workload's {@link Withdrawals} on a thread of its own, and records its session for the checker as a trader's is. */
public final class Custodian implements AutoCloseable {
    private static final long LONGEST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final FutureTask<Map<String, Long>> work;
    private volatile long startNanos = Long.MAX_VALUE;
    private volatile boolean finishing;

    /** It logs in at once. A workload without withdrawals gets no session and no thread. */
    public Custodian(Workload workload, SessionConfig config, Path recording) {
        if (workload.hasWithdrawals()) {
            work = new FutureTask<>(() -> serve(workload, config, recording));
            new Daemons("custodian").newThread(work).start();
        } else {
            work = new FutureTask<>(Map::of);
            work.run();
        }
    }

    public void startTimeline(long nanos) {
        startNanos = nanos;
    }

    /** Waits for the last outcome and closes the recording. Returns how many were paid, and how many were refused for each reason. */
    public Map<String, Long> finish() throws InterruptedException, ExecutionException {
        finishing = true;
        return work.get();
    }

    @Override
    public void close() {
        work.cancel(true);
    }

    private Map<String, Long> serve(Workload workload, SessionConfig config, Path recording) throws IOException {
        try (Recorder recorder = new Recorder(recording);
                ClientNetwork network = config.network().get()) {
            Desk desk = new Desk(network, config, recorder);
            Withdrawals withdrawals = new Withdrawals(workload, desk);
            long busyNanos = RunClock.now();
            while (!Thread.currentThread().isInterrupted()) {
                long nowNanos = RunClock.now();
                if (desk.session.canSend()) {
                    withdrawals.sendDue(nowNanos - startNanos);
                }
                desk.session.doWork(nowNanos);
                network.poll(LONGEST_WAIT_NANOS);
                busyNanos = finishing ? busyNanos : nowNanos;
                boolean isDone = withdrawals.dueNanos() == Long.MAX_VALUE && desk.session.unanswered() == 0;
                if (finishing && (isDone || nowNanos - busyNanos > Load.PATIENCE_NANOS)) {
                    break;
                }
            }
            desk.session.close();
            return desk.outcomes;
        }
    }

    /** The outcomes are for the checker, so the futures never complete. */
    private static final class Desk extends OperatorRequests implements SessionListener {
        private final Map<String, Long> outcomes = new TreeMap<>();
        private final int sessionId;
        private final Recorder recorder;
        private final Session session;

        Desk(ClientNetwork network, SessionConfig config, Recorder recorder) {
            this.recorder = recorder;
            sessionId = config.sessionId();
            session = new Session(network, RunClock.CLOCK, config.resumingFrom(1), this);
        }

        @Override
        protected CompletableFuture<Response.Done> call(Consumer<UnsafeBuffer> encode) {
            UnsafeBuffer request = new UnsafeBuffer(new byte[Envelope.MAX_REQUEST_BYTES]);
            encode.accept(request);
            int length = Envelope.HEADER_BYTES
                    + new MessageHeaderDecoder().wrap(request, 0).blockLength();
            session.send(request, 0, length);
            return new CompletableFuture<>();
        }

        @Override
        public void awaitOutcomes(Duration timeout) {
            throw new UnsupportedOperationException("the thread that sends also reads");
        }

        @Override
        public void onResponse(long number, DirectBuffer message, int offset, int length) {
            Response response = Responses.decode(number, message, offset);
            if (response.clientOrderId() != 0) {
                String outcome = response instanceof Response.Rejected refusal
                        ? refusal.reason().name()
                        : "paid";
                outcomes.merge(outcome, 1L, Long::sum);
            }
        }

        @Override
        public void onFailed(String reason) {
            throw new OperatorException("the session for withdrawals gave up: " + reason);
        }

        @Override
        public void onLoginAccepted(long requestedNumber, long grantedNumber) {
            recorder.loginAccepted(sessionId, requestedNumber, grantedNumber, RunClock.now());
        }

        @Override
        public void onRequest(DirectBuffer request, int offset, int length, long nowNanos) {
            recorder.requestSent(sessionId, request, offset, length, nowNanos);
        }

        @Override
        public void onReceived(DirectBuffer message, int offset, int length, long nowNanos) {
            recorder.responseReceived(sessionId, message, offset, length, nowNanos);
        }
    }
}
