package meridian.sequencer.simulation;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.LinkMessages;
import meridian.protocol.links.BehindDecoder;
import meridian.protocol.links.GreetingDecoder;
import meridian.protocol.links.OneShortDecoder;
import meridian.protocol.links.RaftAppendDecoder;
import meridian.protocol.links.RaftAppendedDecoder;
import meridian.protocol.links.RaftTakeOverDecoder;
import meridian.protocol.links.RaftVoteDecoder;
import meridian.protocol.links.RaftVoteWantedDecoder;
import meridian.sequencer.raft.engine.VoteWanted;
import meridian.sequencer.raft.wire.MessageReader;
import org.agrona.DirectBuffer;

/** One end of a link, which shows {@link Safety} what its member promises, and loses some of Raft's messages while the group is lossy. */
final class WatchedLink implements Link {
    private record Request(int candidate, VoteWanted wanted) {}

    private final Member member;
    private final Link link;
    private final LinkMessages messages;
    private final MessageReader reader;
    private final Map<Long, Request> requests = new HashMap<>();
    private Object attachment;
    private int callerId;
    private long callerLife = Long.MAX_VALUE;

    /** Gives the member's handler the watched links. */
    record Handler(Member member, LinkHandler handler) implements LinkHandler {
        WatchedLink watched(Link link) {
            if (link.attachment() == null) {
                link.attach(new WatchedLink(member, link));
            }
            return (WatchedLink) link.attachment();
        }

        @Override
        public void onOpen(Link link) {
            handler.onOpen(watched(link));
        }

        @Override
        public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
            WatchedLink watched = watched(link);
            watched.onReceived(frame, offset, length);
            List<Object> before = watched.isFromAReplacedLife() ? standing() : null;
            handler.onFrame(watched, frame, offset, length);
            member.group.safety.require(
                    before == null || before.equals(standing()),
                    "a member heeds a machine that it has reported as replaced");
        }

        private List<Object> standing() {
            return List.of(member.term(), member.raft.last(), member.raft.leaderMessages());
        }

        @Override
        public void onClose(Link link, String reason) {
            handler.onClose(watched(link), reason);
        }
    }

    private WatchedLink(Member member, Link link) {
        this.member = member;
        this.link = link;
        messages = member.group.messages;
        reader = member.group.reader;
    }

    private boolean isFromAReplacedLife() {
        return callerLife < member.raft.settledLives().of(callerId);
    }

    private void onReceived(DirectBuffer frame, int offset, int length) {
        int template = messages.read(frame, offset, length);
        if (template == GreetingDecoder.TEMPLATE_ID) {
            GreetingDecoder greeting = messages.as(new GreetingDecoder());
            callerId = greeting.sequencerId();
            callerLife = greeting.life();
        } else if (template == RaftVoteWantedDecoder.TEMPLATE_ID) {
            VoteWanted wanted =
                    reader.voteWanted(messages.as(new RaftVoteWantedDecoder()).call(), body(frame));
            requests.put(wanted.call(), new Request(reader.asker(), wanted));
        }
    }

    @Override
    public void send(DirectBuffer frame, int offset, int length) {
        Group group = member.group;
        int template = messages.read(frame, offset, length);
        switch (template) {
            case RaftAppendedDecoder.TEMPLATE_ID ->
                group.safety.onAnswering(member, reader.appended(frame, messages.bodyOffset(), messages.bodyBytes()));
            case RaftVoteWantedDecoder.TEMPLATE_ID -> group.safety.onAsking(member, reader.voteWanted(0, body(frame)));
            case RaftVoteDecoder.TEMPLATE_ID -> {
                Request request =
                        requests.remove(messages.as(new RaftVoteDecoder()).call());
                if (request.wanted().binding() && reader.vote(0, body(frame)).granted()) {
                    group.safety.onVoting(member, request.wanted().term(), request.candidate());
                }
            }
            default -> {}
        }
        if (group.lossPercent == 0 || !mayBeLost(template) || group.chance.between(1, 100) > group.lossPercent) {
            link.send(frame, offset, length);
        }
    }

    private static boolean mayBeLost(int template) {
        return switch (template) {
            case RaftAppendDecoder.TEMPLATE_ID,
                    RaftAppendedDecoder.TEMPLATE_ID,
                    RaftVoteWantedDecoder.TEMPLATE_ID,
                    RaftVoteDecoder.TEMPLATE_ID,
                    RaftTakeOverDecoder.TEMPLATE_ID,
                    OneShortDecoder.TEMPLATE_ID,
                    BehindDecoder.TEMPLATE_ID -> true;
            default -> false;
        };
    }

    private byte[] body(DirectBuffer frame) {
        byte[] body = new byte[messages.bodyBytes()];
        frame.getBytes(messages.bodyOffset(), body);
        return body;
    }

    @Override
    public void flush() {
        link.flush();
    }

    @Override
    public long queuedBytes() {
        return link.queuedBytes();
    }

    @Override
    public void pauseReading(boolean paused) {
        link.pauseReading(paused);
    }

    @Override
    public long unreadBytes() {
        return link.unreadBytes();
    }

    @Override
    public boolean isOpen() {
        return link.isOpen();
    }

    @Override
    public InetSocketAddress remoteAddress() {
        return link.remoteAddress();
    }

    @Override
    public void close() {
        link.close();
    }

    @Override
    public void attach(Object newAttachment) {
        attachment = newAttachment;
    }

    @Override
    public Object attachment() {
        return attachment;
    }
}
