package meridian.frontend.orders;

import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.shared.SharedChannel;
import meridian.platform.net.shared.SharedLink;
import meridian.platform.net.shared.SharedLinks;
import meridian.protocol.soup.Notice;
import org.agrona.DirectBuffer;

/**
 * A socket with a channel for each of many sessions. Every channel is a {@link Connection}, with all of a connection's guards and timeouts, and
 * the socket ends with the last. Opening a channel costs a stranger far less than connecting does, so channels are granted as logins succeed.
 */
final class SharedConnection implements SharedLink.Owner {
    private static final int FIRST_GRANT = 16;

    /** More than the one that it has used, so that a lost front end's thousands are all in after a few round trips. */
    private static final int GRANT_PER_LOGIN = 4;

    /** In each visit. */
    private static final int GRANT_PER_SESSION = 16;

    private static final int VISITS_PER_GRANT_TO_A_STRANGER = 10;
    private static final int MOST_UNUSED = 1_024;

    private final Link link;
    private final SharedLink channels;
    private final ClientPackets packets;
    private final SharedConnections desk;

    private long granted;
    private boolean takesChannels = true;
    private int visits;
    private int connections;
    private int sessions;
    private int followers;

    SharedConnection(Link link, SharedLinks links, ClientPackets packets, SharedConnections desk) {
        this.link = link;
        this.packets = packets;
        this.desk = desk;
        channels = new SharedLink(link, links, true, this);
    }

    /** Null unless the link is a channel. */
    static SharedConnection of(Link link) {
        return link instanceof SharedChannel channel
                ? (SharedConnection) channel.shared().owner()
                : null;
    }

    void begin() {
        grantUpTo(FIRST_GRANT);
        channels.open(packets);
    }

    void onFrame(DirectBuffer packet, int offset, int length) {
        channels.onFrame(packet, offset, length);
    }

    void onClose(String reason) {
        channels.onClose(reason);
    }

    boolean isClosed() {
        return !link.isOpen();
    }

    /** Channels that were granted before it took no more are opened, only to be closed. */
    @Override
    public LinkHandler accept(long number) {
        return number <= granted ? packets : null;
    }

    boolean hasLogins() {
        return sessions + followers > 0;
    }

    boolean takesChannels() {
        return takesChannels;
    }

    void takeNoMoreChannels() {
        if (takesChannels) {
            takesChannels = false;
            channels.grant(0);
        }
    }

    void visit() {
        int loggedIn = sessions + followers;
        link.readAsMuchAs(sessions);
        if (loggedIn > 0 || ++visits % VISITS_PER_GRANT_TO_A_STRANGER == 0) {
            grantUpTo(channels.highestNumber() + Math.max(1, GRANT_PER_SESSION * (long) loggedIn));
        }
    }

    private void grantUpTo(long wanted) {
        long highest = Math.min(wanted, channels.highestNumber() + MOST_UNUSED);
        if (takesChannels && highest > granted) {
            granted = highest;
            channels.grant(highest);
        }
    }

    void onChannelOpened() {
        desk.count(connections++ > 0 ? 1 : 0, 0);
    }

    void onLoggedIn(boolean follows) {
        if (follows) {
            followers++;
        } else {
            desk.count(0, sessions++ > 0 ? 1 : 0);
        }
        grantUpTo(granted + GRANT_PER_LOGIN);
    }

    void onChannelClosed(boolean hadSession, boolean followed) {
        desk.count(--connections > 0 ? -1 : 0, hadSession && --sessions > 0 ? -1 : 0);
        followers -= followed ? 1 : 0;
    }

    @Override
    public void onLastChannelClosed() {
        link.close();
    }

    @Override
    public void onViolation(String rule) {
        DirectBuffer notice = new Notice(Notice.Code.PROTOCOL_ERROR, 0, rule).encode();
        channels.sendToAll(notice);
        link.close();
    }
}
