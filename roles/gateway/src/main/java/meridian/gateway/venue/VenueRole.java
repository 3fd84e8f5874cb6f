package meridian.gateway.venue;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;
import java.util.List;
import meridian.core.view.NodeView;
import meridian.protocol.Channel;
import meridian.replica.ReplicaContext;
import meridian.replica.Role;
import org.agrona.DirectBuffer;

/** The gateway's part on the replica's thread: whatever needs the core or its history, and no sockets. */
public final class VenueRole implements Role {
    private static final long PROGRESS_INTERVAL_NANOS = MILLISECONDS.toNanos(5);

    private final ReplicaContext replica;
    private final Watches watches = new Watches();
    private final Waste waste = new Waste();
    private final DeskService[] desks;
    private final AbandonedSessions abandoned;
    private final Slack slack;

    private boolean announced;
    private long publishedSequence;
    private long publishedNanos;

    /** @param feeds one for each desk */
    public VenueRole(ReplicaContext replica, List<VenueFeed> feeds) {
        this.replica = replica;
        desks = new DeskService[feeds.size()];
        Arrays.setAll(desks, desk -> new DeskService(replica, feeds.get(desk), watches, waste, desk));
        abandoned = new AbandonedSessions(replica, sessionId -> watches.desks(sessionId) != 0);
        publishedNanos = replica.node().clock().nanoTime() - PROGRESS_INTERVAL_NANOS;
        slack = new Slack(publishedNanos);
    }

    @Override
    public void onOutput(Channel channel, int sessionId, long number, DirectBuffer message, int offset, int length) {
        for (int watching = watches.desks(sessionId); watching != 0; watching &= watching - 1) {
            desks[Integer.numberOfTrailingZeros(watching)].onResponse(sessionId, number, message, offset, length);
        }
        waste.onResponse(sessionId, message, offset); // Last, so that a login does not start with its own charge.
    }

    @Override
    public int poll(long nowNanos) {
        int work = 0;
        for (DeskService desk : desks) {
            work += desk.poll(nowNanos);
        }
        slack.onCycle(nowNanos, replica.core().sequence());
        publishProgress(nowNanos);
        return work + abandoned.poll(nowNanos);
    }

    @Override
    public void close() {
        for (DeskService desk : desks) {
            desk.feed().close();
        }
    }

    private void publishProgress(long nowNanos) {
        if (replica.certified() == publishedSequence || nowNanos - publishedNanos < PROGRESS_INTERVAL_NANOS) {
            return;
        }
        publishedSequence = replica.certified();
        publishedNanos = nowNanos;
        if (!announced) {
            NodeView self =
                    replica.core().control().node(replica.node().config().id());
            announced = self != null && self.incarnation() == replica.node().incarnation();
        }
        if (announced) {
            var progress =
                    new VenueFeed.Progress(publishedSequence, replica.core().timeNanos(), nowNanos, slack.isAmple());
            for (DeskService desk : desks) {
                desk.feed().publish(progress);
            }
        }
    }
}
