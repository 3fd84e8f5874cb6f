import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.FixReader;
import meridian.protocol.fix.FixWriter;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * FixLoad PORT PASSWORDS FIRST_SESSION SESSIONS RATE SECONDS. Each session places an order, replaces it and cancels it, over and over. Low
 * sessions are far busier than high ones. A wait counts from when its request was due, and each answer must be the next that is owed.
 */
public final class FixLoad {
    private static final String RUN = Long.toString(System.currentTimeMillis(), 36) + "-";
    private static final Map<String, Integer> ANSWERS = new ConcurrentHashMap<>();
    private static long[] waits;
    private static CountDownLatch answered;

    private final Socket socket;
    private final OutputStream out;
    private final FixWriter writer = new FixWriter("LOAD", Fix.ORDERS);
    private final CountDownLatch loggedOn = new CountDownLatch(1);
    private long msgSeqNum;
    private int sent;
    private int lastSent;
    private int lastAnswered = -1;

    private FixLoad(int port, int session, String password) throws IOException {
        socket = new Socket("127.0.0.1", port);
        socket.setTcpNoDelay(true);
        out = new BufferedOutputStream(socket.getOutputStream());
        send(begin('A').integer(98, 0).integer(108, 300).character(141, 'Y').integer(553, session).text(554, password));
        out.flush();
        Thread reader = new Thread(this::read);
        reader.setDaemon(true);
        reader.start();
    }

    public static void main(String[] arguments) throws Exception {
        Properties passwords = new Properties();
        passwords.load(Files.newBufferedReader(Path.of(arguments[1])));
        int first = Integer.parseInt(arguments[2]);
        int rate = Integer.parseInt(arguments[4]);
        waits = new long[rate * Integer.parseInt(arguments[5])];
        answered = new CountDownLatch(waits.length);
        List<FixLoad> engines = new ArrayList<>();
        for (int id = first; id < first + Integer.parseInt(arguments[3]); id++) {
            engines.add(new FixLoad(Integer.parseInt(arguments[0]), id, passwords.getProperty("" + id)));
            engines.get(id - first).loggedOn.await();
        }
        Thread.sleep(500);
        Random random = new Random();
        long start = System.nanoTime();
        for (int next = 0; next < waits.length; LockSupport.parkNanos(100_000)) {
            for (long now = System.nanoTime(); next < waits.length && start + next * 1_000_000_000L / rate <= now; next++) {
                waits[next] = -(start + next * 1_000_000_000L / rate);
                engines.get((int) (Math.pow(random.nextDouble(), 3) * engines.size())).request(next, random);
            }
            for (FixLoad engine : engines) {
                engine.out.flush();
            }
        }
        if (!answered.await(20, TimeUnit.SECONDS)) {
            throw new IllegalStateException(answered.getCount() + " have no answer: " + ANSWERS);
        }
        System.out.print("longest by second:");
        for (int from = 0; from < waits.length; from += rate) {
            System.out.print(" " + Arrays.stream(waits, from, from + rate).max().orElseThrow() / 1_000_000);
        }
        System.out.println();
        Arrays.sort(waits);
        System.out.printf("%d sessions, %d a second: median %.1f ms, p99 %.1f ms, longest %.0f ms; %s%n", engines.size(), rate,
                waits[waits.length / 2] / 1e6, waits[waits.length / 100 * 99] / 1e6, waits[waits.length - 1] / 1e6, ANSWERS);
    }

    private synchronized void request(int id, Random random) throws IOException {
        char type = "DGF".charAt(sent++ % 3);
        begin(type).text(11, RUN + id).text(55, "ETH-USD").character(54, '1');
        if (type != 'D') {
            writer.text(41, RUN + lastSent);
        }
        if (type != 'F') {
            writer.character(40, '2').decimal(38, 10 + random.nextInt(90), 3).decimal(44, 290_000 + random.nextInt(500), 2);
        }
        lastSent = id;
        send(writer);
    }

    /** On another thread, since a write may wait for the venue, which may be waiting for this one to read. */
    private void answer(String testRequestId) {
        CompletableFuture.runAsync(() -> {
            synchronized (this) {
                try {
                    send(begin('0').text(112, testRequestId));
                    out.flush();
                } catch (IOException e) {
                    ANSWERS.merge(e.toString(), 1, Integer::sum);
                }
            }
        });
    }

    private FixWriter begin(char type) {
        return writer.begin(type, ++msgSeqNum, System.currentTimeMillis() * 1_000_000);
    }

    private void send(FixWriter message) throws IOException {
        out.write(message.finish().byteArray(), message.offset(), message.length());
    }

    private void read() {
        FixReader reader = new FixReader(this::onMessage);
        UnsafeBuffer bytes = new UnsafeBuffer(new byte[1 << 16]);
        try {
            for (int length; (length = socket.getInputStream().read(bytes.byteArray())) > 0; ) {
                reader.read(bytes, 0, length);
            }
        } catch (IOException e) {
            ANSWERS.merge(e.toString(), 1, Integer::sum);
        }
    }

    private void onMessage(FixMessage message) {
        loggedOn.countDown();
        if (message.type() == '1') {
            answer(message.text(112));
        }
        ANSWERS.merge(message.type() + (message.has(150) ? "/" + message.text(150) : "") + (message.has(58) ? " " + message.text(58) : ""), 1, Integer::sum);
        if (message.has(11) && !message.flag(97)) {
            int id = Integer.parseInt(message.text(11).substring(RUN.length()));
            if (id <= lastAnswered) {
                throw new IllegalStateException("request " + id + " was answered after " + lastAnswered);
            }
            lastAnswered = id;
            waits[id] += System.nanoTime();
            answered.countDown();
        }
    }
}
