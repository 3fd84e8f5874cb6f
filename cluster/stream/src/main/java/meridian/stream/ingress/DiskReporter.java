package meridian.stream.ingress;

import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import meridian.platform.ClusterConfig;
import meridian.platform.Duty;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.disk.Ballast;
import meridian.platform.disk.DiskMarks;
import meridian.platform.net.Network;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.DiskLevel;
import meridian.protocol.sbe.DiskReportEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.MessageHeaderEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** Tells the sequence each second how a sequencer's or relay's disk stands, so that the venue refuses input before the disk is full. */
public final class DiskReporter implements Duty {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MESSAGE_BYTES = Envelope.HEADER_BYTES + DiskReportEncoder.BLOCK_LENGTH;

    private final Node node;
    private final IntSupplier voters;
    private final SequencerClient ingress;
    private final DiskMarks marks;
    private final Ballast ballast;
    private final UnsafeBuffer message = new UnsafeBuffer(new byte[MESSAGE_BYTES]);
    private final DiskReportEncoder report =
            Envelope.begin(new DiskReportEncoder(), new MessageHeaderEncoder(), message, 0);
    private long dueNanos;
    private volatile boolean measuring;
    private volatile boolean unreported;
    private volatile DiskLevel level = DiskLevel.Ample;

    private DiskReporter(Node node, Network network, IntSupplier voters) {
        this.voters = voters;
        this.node = node;
        ingress = SequencerClient.patient(node, network);
        marks = DiskMarks.of(node);
        ballast = new Ballast(node, marks);
        dueNanos = node.clock().nanoTime();

        node.admin()
                .gauge("disk_level", "1 while this node reports its disk as low, and 2 as full", () -> level.value());
        node.admin().gauge("disk_low_bytes", "The room below which its disk is low", marks::lowBytes);
    }

    /** For a node that takes all the sequencers of its site for voters. A relay's report does not depend on them. */
    public static void start(Node node) {
        int all = node.site().nodes(NodeRole.SEQUENCER).size();
        start(node, () -> node.standsBy() ? 0 : all);
    }

    /** @param voters how many there are, or 0 while this node's disk is of no use to the venue. For any thread */
    public static DiskReporter start(Node node, IntSupplier voters) {
        Network network = node.newNetwork();
        DiskReporter reporter = new DiskReporter(node, network, voters);
        node.run("disk", network, reporter);
        return reporter;
    }

    /** For any thread. */
    public DiskLevel level() {
        return level;
    }

    public static int relaysNeeded(ClusterConfig site) {
        return (site.nodes(NodeRole.RELAY).size() + 1) / 2;
    }

    /** Fills in how many of the writer's kind the venue needs: a majority of the voters, or half of the relays. */
    public static void describe(NodeConfig writer, ClusterConfig cluster, int voters, DiskReportEncoder report) {
        boolean sequencer = writer.has(NodeRole.SEQUENCER);

        report.sequencer(sequencer ? Flag.Yes : Flag.No)
                .quorum((short) (sequencer ? voters / 2 + 1 : relaysNeeded(cluster.site(writer.site()))));
    }

    @Override
    public int doWork(long nowNanos) {
        if (!measuring && nowNanos - dueNanos >= 0) {
            measuring = true;
            dueNanos = nowNanos + INTERVAL_NANOS;
            node.background().execute(this::measure);
        }
        if (node.config().has(NodeRole.RELAY)) {
            ingress.sayOfRelaysDisk(level);
        }
        // One at a time, so that an outage piles up none. A standby's disks must not stop the venue.
        if (unreported && ingress.available() && ingress.pendingBytes() == 0) {
            unreported = false;
            report();
        }
        return ingress.poll(nowNanos);
    }

    @Override
    public long idleNanos() {
        return IngressFrames.STATUS_PERIOD_NANOS;
    }

    @Override
    public void close() {
        ingress.close();
    }

    private void report() {
        int count = voters.getAsInt();
        if (node.config().has(NodeRole.SEQUENCER) ? count > 0 : !node.standsBy()) {
            describe(node.config(), node.cluster(), count, report.level(level));
            ingress.service(message, 0, MESSAGE_BYTES);
        }
    }

    private void measure() {
        long freeBytes = node.freeBytes(node.config().directory());
        DiskLevel measured = levelAt(freeBytes);
        if (measured != level) {
            node.admin().event("disk_level", 0, measured + ", with " + (freeBytes >> 20) + " MB free");
        }
        level = measured;
        unreported = true;
        ballast.adjust(freeBytes);
        measuring = false;
    }

    /** A level is left only with a quarter more room than its mark, so that the venue does not stop and start with each file. */
    private DiskLevel levelAt(long freeBytes) {
        if (freeBytes < marks.fullBytes() + (level == DiskLevel.Full ? marks.fullBytes() / 4 : 0)) {
            return DiskLevel.Full;
        }
        return freeBytes < marks.lowBytes() + (level == DiskLevel.Ample ? 0 : marks.lowBytes() / 4)
                ? DiskLevel.Low
                : DiskLevel.Ample;
    }
}
