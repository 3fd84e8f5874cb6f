package meridian.platform.net;

import meridian.platform.ClusterConfig;
import meridian.platform.config.ClusterId;
import meridian.protocol.links.CompressedDecoder;
import meridian.protocol.links.HelloDecoder;
import meridian.protocol.links.HelloEncoder;
import meridian.protocol.version.ClusterVersions;
import meridian.protocol.version.KnownVersions;
import org.agrona.DirectBuffer;

/**
 * Stands before the handler of every link between nodes. Each end first names its cluster and its versions, and hangs up unless
 * the two can run together, so a node at a wrong address or on a wrong release is never heard. Neither end waits for the other's
 * hello before it speaks. This guards against mistakes; keys guard against intruders.
 */
public final class PeerHandshake implements LinkHandler {
    private final NettyNetwork network;
    private final Identity own;
    private final boolean dialled;
    private final LinkHandler handler;
    private final Runnable watchMachine;
    private final LinkMessages messages = new LinkMessages();
    private int toldVersion;
    private boolean greeted;
    private Runnable onToolGone = () -> {};

    /** Who is at this end. The methods are called on the link's thread, and by default describe a tool. */
    public interface Identity {
        Identity OF_A_TOOL = new Identity() {};

        default long clusterId() {
            return ClusterConfig.NOT_FOUNDED;
        }

        default int finalVersion() {
            return ClusterVersions.FIRST;
        }

        default int newestVersion() {
            return KnownVersions.ALL.newest();
        }

        /** Another node of the cluster knows of a later final version, which this binary may lack. */
        default void onLaterFinalVersion(int version, int peerId) {}

        /** This binary lacks a version that is final, so no node will speak to it again. */
        default void onOutdated(int finalVersion) {}

        /** A tool of the release before has connected, and has not left until the result is run. */
        default Runnable onOlderTool(String host) {
            return () -> {};
        }

        /** @param event the kind of event by which a node reports it */
        default void onRefusal(String event, String why) {}
    }

    /** @param watchMachine has the link closed if the machine at its other end dies */
    PeerHandshake(NettyNetwork network, Identity own, boolean dialled, Runnable watchMachine, LinkHandler handler) {
        this.watchMachine = watchMachine;
        this.network = network;
        this.own = own;
        this.dialled = dialled;
        this.handler = handler;
        toldVersion = own.finalVersion();
    }

    @Override
    public void onOpen(Link link) {
        if (dialled || isInACluster()) {
            sayHello(link);
        }
        handler.onOpen(link);
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
        if (own.finalVersion() != toldVersion) {
            sayHello(link);
        }
        int template = messages.read(frame, offset, length);
        if (template == HelloDecoder.TEMPLATE_ID && messages.bodyBytes() == 0) {
            onHello(link, messages.as(new HelloDecoder()));
        } else if (!greeted && isInACluster()) {
            refuse(link, "other_version", "names no version, so it is of a release before 0.3.0, or no node at all");
        } else if (template == CompressedDecoder.TEMPLATE_ID) {
            onCompressed(link, frame);
        } else {
            handler.onFrame(link, frame, offset, length);
        }
    }

    private void onCompressed(Link link, DirectBuffer frame) {
        DirectBuffer opened = network.lz4Frames().open(messages, frame);
        if (opened == null) {
            link.close();
        } else {
            handler.onFrame(link, opened, 0, opened.capacity());
        }
    }

    @Override
    public void onClose(Link link, String reason) {
        onToolGone.run();
        handler.onClose(link, reason);
    }

    private boolean isInACluster() {
        return own.clusterId() != ClusterConfig.NOT_FOUNDED;
    }

    private void sayHello(Link link) {
        toldVersion = own.finalVersion();
        messages.begin(new HelloEncoder())
                .clusterId(own.clusterId())
                .finalVersion(toldVersion)
                .newestVersion(own.newestVersion())
                .takesCompressed((short) 1);
        messages.sendAndFlush(link);
    }

    private void onHello(Link link, HelloDecoder other) {
        int finalVersion = Math.max(own.finalVersion(), other.finalVersion());
        String binaries = "has cluster versions up to " + other.newestVersion() + ", and this binary up to "
                + own.newestVersion();
        if (isInACluster() && other.clusterId() != ClusterConfig.NOT_FOUNDED && other.clusterId() != own.clusterId()) {
            refuse(
                    link,
                    "other_cluster",
                    "is a node of cluster " + ClusterId.text(other.clusterId()) + ", and this is "
                            + ClusterId.text(own.clusterId()));
        } else if (finalVersion > Math.min(own.newestVersion(), other.newestVersion())) {
            refuse(
                    link,
                    "other_version",
                    binaries + ", but version " + finalVersion + " is final. Upgrade the older one");
            if (finalVersion > own.newestVersion()) {
                own.onOutdated(finalVersion);
            }
        } else if (Math.abs(own.newestVersion() - other.newestVersion()) > 1) {
            refuse(link, "other_version", binaries + ". A release runs only beside the one before it");
        } else {
            if (!greeted
                    && link.isOpen()
                    && other.clusterId() == ClusterConfig.NOT_FOUNDED
                    && other.newestVersion() < own.newestVersion()) {
                watchMachine.run();
                onToolGone = own.onOlderTool(link.remoteAddress().getHostString());
            }
            greeted = true;
            if (other.takesCompressed() != 0
                    && (link.remoteAddress().isUnresolved() || network.isRemote(link.remoteAddress()))) {
                ((BatchingLink) link).compressWith(network.lz4Frames());
            }
        }
        if (other.clusterId() == own.clusterId() && finalVersion > own.finalVersion()) {
            own.onLaterFinalVersion(finalVersion, link.peerId());
        }
    }

    private void refuse(Link link, String event, String why) {
        own.onRefusal(event, link.remoteAddress() + " " + why);
        link.close();
    }
}
