package meridian.sequencer.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import meridian.platform.Node;
import meridian.platform.net.Link;
import meridian.platform.net.LinkMessages;
import meridian.protocol.links.BehindEncoder;
import meridian.protocol.links.OneShortEncoder;
import meridian.protocol.links.RaftAppendEncoder;
import meridian.protocol.links.RaftAppendedEncoder;
import meridian.protocol.links.RaftTakeOverEncoder;
import meridian.protocol.links.RaftVoteEncoder;
import meridian.protocol.links.RaftVoteWantedEncoder;
import meridian.sequencer.peer.Peer;
import meridian.sequencer.peer.PeerFrame;
import meridian.sequencer.peer.Peers;
import meridian.sequencer.raft.engine.Append;
import meridian.sequencer.raft.engine.Appended;
import meridian.sequencer.raft.engine.Outbox;
import meridian.sequencer.raft.engine.Raft;
import meridian.sequencer.raft.engine.Vote;
import meridian.sequencer.raft.engine.VoteWanted;
import meridian.sequencer.raft.wire.MessageReader;
import meridian.sequencer.raft.wire.MessageWriter;
import meridian.sequencer.rejoin.Position;
import meridian.sequencer.rejoin.Report;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** One engine's links: it queues the engine's messages on them, and tells it which have opened and closed. For the consensus thread. */
final class RaftLinks implements Outbox {
    private final Peers peers;
    private final MessageWriter writer;
    private final MessageReader reader;
    private final Consumer<Consumer<Raft>> engine;
    private final Dialled[] dialled;
    private final List<Accepted> accepted = new ArrayList<>();
    private final List<Link> unflushed = new ArrayList<>();
    private final LinkMessages messages = new LinkMessages();
    private final MutableDirectBuffer frame = new ExpandableArrayBuffer();
    private final RaftAppendEncoder append = new RaftAppendEncoder();
    private final RaftAppendedEncoder appended = new RaftAppendedEncoder();
    private final OneShortEncoder oneShort = new OneShortEncoder();
    private long lastNumber;

    private static final class Dialled {
        final Peer peer;

        /** As the engine was last told. */
        Link link;

        /** A candidate waits for an answer that cannot come. */
        boolean unanswerable;

        Dialled(Peer peer) {
            this.peer = peer;
        }
    }

    /** @param number by which the engine knows it */
    private record Accepted(Link link, long number) {}

    /** @param engine takes each answer to a candidate, and hands it the engine unless that has been replaced */
    RaftLinks(Node node, Peers peers, Consumer<Consumer<Raft>> engine) {
        this.peers = peers;
        writer = new MessageWriter(node.config().id(), RaftFiles.groupOf(node.cluster()));
        reader = new MessageReader(RaftFiles.groupOf(node.cluster()));
        this.engine = engine;
        dialled = peers.all().stream().map(Dialled::new).toArray(Dialled[]::new);
    }

    /** For a link on which a request has come. */
    long numberOf(Link link) {
        for (int i = 0; i < accepted.size(); i++) {
            if (accepted.get(i).link() == link) {
                return accepted.get(i).number();
            }
        }
        accepted.add(new Accepted(link, ++lastNumber));
        return lastNumber;
    }

    /** To be called before anything that could end an election, since a vote counts only while its link is open. */
    void review(Raft raft) {
        for (int i = accepted.size() - 1; i >= 0; i--) {
            if (!accepted.get(i).link().isOpen()) {
                raft.onHungUp(accepted.remove(i).number());
            }
        }
        for (Dialled each : dialled) {
            Link before = each.link;
            each.link = each.peer.link();
            if (each.unanswerable || (before != null && before != each.link)) {
                each.unanswerable = false;
                raft.onLinkClosed(each.peer.id());
            }
            if (each.link != null && before != each.link) {
                raft.onLinkOpened(each.peer.id());
            }
        }
    }

    void flush() {
        for (int i = 0; i < unflushed.size(); i++) {
            unflushed.get(i).flush();
        }
        unflushed.clear();
    }

    @Override
    public void append(int follower, Append request) {
        Link link = linkTo(follower);
        if (link != null) {
            messages.begin(append, frame, 0).call(request.call).previousStamp(request.previousStamp);
            queue(link, writer.append(frame, headBytes(append), follower, request));
        }
    }

    @Override
    public void appended(long number, Appended answer) {
        Link link = linkNumbered(number);
        if (link != null) {
            messages.begin(appended, frame, 0).call(answer.call);
            queue(link, writer.appended(frame, headBytes(appended), answer));
        }
    }

    @Override
    public void oneShort(int follower, long term, long index) {
        Link link = linkTo(follower);
        if (link != null) {
            messages.begin(oneShort, frame, 0).term(term).index(index);
            queue(link, headBytes(oneShort));
        }
    }

    @Override
    public void behind(int follower, long neededIndex) {
        tell(linkTo(follower), PeerFrame.of(new BehindEncoder(), behind -> behind.neededIndex(neededIndex)));
    }

    @Override
    public void takeOver(int successor, Position leaderLast) {
        tell(linkTo(successor), PeerFrame.of(new RaftTakeOverEncoder(), writer.takeOver(successor, leaderLast)));
    }

    @Override
    public void vote(long number, Vote vote) {
        tell(linkNumbered(number), frameOf(writer, vote));
    }

    static PeerFrame frameOf(MessageWriter writer, Vote vote) {
        return PeerFrame.of(new RaftVoteEncoder(), writer.vote(vote)).numbered(vote.call());
    }

    @Override
    public void voteWanted(int voter, VoteWanted request) {
        ask(voter, PeerFrame.of(new RaftVoteWantedEncoder(), writer.voteWanted(voter, request)), answer -> {
            Vote vote = reader.vote(request.call(), answer.frame().body());
            engine.accept(raft -> raft.onVote(voter, vote));
        });
    }

    @Override
    public void reportWanted(int voter, long call) {
        ask(voter, Report.question(-1), answer -> {
            peers.roll().learn(Report.decode(answer.frame()).orElseThrow().lives());
            if (answer.link() == find(voter).peer.link()) {
                engine.accept(raft -> raft.onReport(voter, call));
            }
        });
    }

    /** If the answer is garbled, or the voter declines, its link is closed, and the engine so learns that it cannot count on that voter. */
    private void ask(int voter, PeerFrame question, Consumer<Peer.Answer> onAnswer) {
        Dialled asked = find(voter);
        if (linkTo(voter) != null) {
            asked.peer.ask(question, onAnswer);
        } else if (asked != null) {
            asked.unanswerable = true;
        }
    }

    /** Null for a member that the cluster file no longer lists. */
    private Dialled find(int id) {
        for (Dialled each : dialled) {
            if (each.peer.id() == id) {
                return each;
            }
        }
        return null;
    }

    /** Null unless the link that the engine knows of is still good. */
    private Link linkTo(int id) {
        Dialled found = find(id);
        return found != null && found.link == found.peer.link() ? found.link : null;
    }

    private Link linkNumbered(long number) {
        for (int i = 0; i < accepted.size(); i++) {
            if (accepted.get(i).number() == number) {
                return accepted.get(i).link();
            }
        }
        return null;
    }

    private static int headBytes(MessageEncoderFlyweight message) {
        return PeerFrame.lengthOf(message, 0);
    }

    private void queue(Link link, int length) {
        link.send(frame, 0, length);
        if (!unflushed.contains(link)) {
            unflushed.add(link);
        }
    }

    private static void tell(Link link, PeerFrame message) {
        if (link != null) {
            message.sendOn(link);
        }
    }
}
