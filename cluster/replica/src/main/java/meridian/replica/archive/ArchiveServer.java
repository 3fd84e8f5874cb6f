package meridian.replica.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import meridian.platform.Duty;
import meridian.platform.Node;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.LinkMessages;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;

/** Answers {@link ArchiveClient}s. A link's questions are searched for one after another, so its answers keep their order. */
final class ArchiveServer implements Duty, LinkHandler {
    /** Unanswered on one link. When a zone is lost, tens of thousands of sessions each need one within a second. */
    static final int MAX_QUESTIONS = 512;

    private static final long HEARTBEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int MAX_QUEUED_BYTES = 1 << 20;

    private final Node node;
    private final Network network;
    private final ChunkStores stores;
    private final ArchiveUpkeep upkeep;
    private final BooleanSupplier mayServe;
    private final Runnable askForCut;
    private final AutoCloseable listener;
    private final List<Client> clients = new ArrayList<>();
    private final ArchiveAnswer heartbeat = new ArchiveAnswer(ArchiveAnswer.HEARTBEAT, 0, ArchiveAnswer.NO_QUESTION);
    private final LinkMessages frames = new LinkMessages();
    private long heartbeatNanos;
    private volatile long reads;

    ArchiveServer(
            Node node,
            Network network,
            ChunkStores stores,
            ArchiveUpkeep upkeep,
            BooleanSupplier mayServe,
            Runnable askForCut) {
        this.mayServe = mayServe;
        this.node = node;
        this.network = network;
        this.stores = stores;
        this.upkeep = upkeep;
        this.askForCut = askForCut;
        this.heartbeatNanos = node.clock().nanoTime();
        this.listener = network.listen(node.config().extraAddress(), Wire.PEER, this);
        node.admin().counter("archive_reads", "Reads of the output archive", () -> reads);
    }

    @Override
    public int doWork(long nowNanos) {
        if (!mayServe.getAsBoolean()) {
            List.copyOf(clients).forEach(client -> client.link.close());
            upkeep.lookForRoom(nowNanos);
            return 0;
        }
        boolean beat = nowNanos - heartbeatNanos >= HEARTBEAT_NANOS;
        if (beat) {
            heartbeatNanos = nowNanos;
        }
        upkeep.poll(nowNanos);
        int work = 0;
        for (Client client : clients) {
            if (client.link.queuedBytes() < MAX_QUEUED_BYTES) {
                work += client.serve();
                if (beat) {
                    heartbeat
                            .begin(ArchiveAnswer.HEARTBEAT, client.opened, ArchiveAnswer.NO_QUESTION)
                            .sendTo(client.link);
                }
                client.link.flush();
            }
        }
        return work;
    }

    @Override
    public long idleNanos() {
        return HEARTBEAT_NANOS;
    }

    private ArchiveAnswer search(Client client, ArchiveQuestion question) {
        try {
            ChunkStore store = stores.of(StreamId.kindOf(question.stream()));
            var search = new ArchiveSearch(store, client.reader, question, client.messages, client::opensAChunk);
            ArchiveAnswer answer = search.answer(stores::awaitsReplay);
            if (search.mayBeUnwritten()) {
                askForCut.run();
            }
            return answer;
        } catch (IOException e) {
            node.admin().event("archive_unreadable", 0, e.toString());
            return new ArchiveAnswer(ArchiveAnswer.LATER, 0, question);
        }
    }

    @Override
    public void onOpen(Link link) {
        Client client = new Client(link);
        link.attach(client);
        clients.add(client);
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
        Client client = (Client) link.attachment();
        ArchiveQuestion question = ArchiveQuestion.read(frames, frame, offset, length);
        if (question == null || client.unanswered++ >= MAX_QUESTIONS) {
            link.close();
        } else {
            client.questions.add(question);
        }
    }

    @Override
    public void onClose(Link link, String reason) {
        if (link.attachment() instanceof Client client) {
            client.left = true;
            clients.remove(client);
        }
    }

    @Override
    public void close() {
        upkeep.close();
        CloseHelper.quietClose(listener);
        clients.forEach(client -> client.link.close());
    }

    private final class Client {
        private final Link link;
        private final Queue<ArchiveQuestion> questions = new ConcurrentLinkedQueue<>();
        private final Queue<ArchiveAnswer> answers = new ConcurrentLinkedQueue<>();
        private final ChunkReader reader = new ChunkReader();
        private final ArchiveAnswer messages = new ArchiveAnswer(ArchiveAnswer.MESSAGES, 0, ArchiveAnswer.NO_QUESTION);
        private volatile boolean searching;
        private volatile boolean left;
        private volatile long opened;
        private int unanswered;

        Client(Link link) {
            this.link = link;
        }

        /** For the search, which ends once nobody waits for it. */
        boolean opensAChunk() {
            opened++;
            return !left;
        }

        int serve() {
            boolean searcherIsDone = !searching; // Read first: all its answers are then in the queue.
            int work = 0;
            for (ArchiveAnswer answer; (answer = answers.poll()) != null; work++) {
                answer.sendTo(link);
                unanswered--;
                reads++;
            }
            if (searcherIsDone && !questions.isEmpty()) {
                searching = true;
                node.background().execute(this::searchForAll);
                work++;
            }
            return work;
        }

        /** After a gateway's death questions come by the thousand, and waking two threads for each took most of their time. */
        private void searchForAll() {
            ArchiveAnswer answer = null;
            // A long answer stays in the buffer that the next would be written to, so it is the last.
            for (ArchiveQuestion question; answer != messages && (question = questions.poll()) != null; ) {
                answer = search(this, question).copyIfShort();
                answers.add(answer);
                network.wakeUp();
            }
            searching = false;
            network.wakeUp();
        }
    }
}
