package meridian.core.admin;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import meridian.core.rules.RuleVersions;
import meridian.core.rules.Rules;
import meridian.core.state.Instrument;
import meridian.core.state.Instruments;
import meridian.core.state.Nodes;
import meridian.core.state.State;
import meridian.core.state.Venue;
import meridian.core.state.Version;
import meridian.core.trading.Cancels;
import meridian.core.wire.Feed;
import meridian.protocol.sbe.ActivateDecoder;
import meridian.protocol.sbe.RejectReason;

/** Moves books from one version of the rules to another, at one record. */
public final class RuleSwitch {
    private static final int[] ALL_BOOKS = {};

    private final Venue venue;
    private final Version version;
    private final Nodes nodes;
    private final Instruments instruments;
    private final Cancels cancels;
    private final Feed feed;

    /** Carries out an accepted switch. Only fault injection ever replaces it. */
    private Consumer<Runnable> timing = Runnable::run;

    public RuleSwitch(State state, Cancels cancels, Feed feed) {
        this.venue = state.venue;
        this.version = state.version;
        this.nodes = state.nodes;
        this.instruments = state.instruments;
        this.cancels = cancels;
        this.feed = feed;
    }

    public RejectReason onActivate(ActivateDecoder request) {
        RejectReason refusal = check(request);
        if (refusal == null) {
            timing.accept(plan(request));
        }
        return refusal;
    }

    public RejectReason check(ActivateDecoder request) {
        if (request.rules() < 1) {
            return RejectReason.InvalidField;
        }
        if (!Arrays.stream(BookSets.named(request::books)).allMatch(instruments::exists)) {
            return RejectReason.UnknownInstrument;
        }
        if (nodes.witnesses().length == 0 || lackingNode(request) != 0) {
            return RejectReason.ReplicaLacksRules;
        }
        return request.rules() > version.known().newestRules(version.active()) ? RejectReason.FeatureNotActive : null;
    }

    /** The lowest witness or live node that lacks the version, or 0. Without its witnesses the venue would stop for good. */
    public int lackingNode(ActivateDecoder request) {
        return IntStream.rangeClosed(1, nodes.highestRow())
                .filter(node -> nodes.isWitness(node) || nodes.isLive(node, venue.nowNanos()))
                .filter(node -> !nodes.hasRules(node, request.rules()))
                .findFirst()
                .orElse(0);
    }

    /** Throws before anything has changed if this binary lacks the version. */
    public Runnable plan(ActivateDecoder request) {
        Rules rules = RuleVersions.get(request.rules());
        int[] books = BookSets.named(request::books);
        return () -> switchTo(rules, books);
    }

    public void setTiming(Consumer<Runnable> timing) {
        this.timing = timing;
    }

    public void switchAllTo(Rules rules) {
        switchTo(rules, ALL_BOOKS);
    }

    private void switchTo(Rules rules, int[] books) {
        venue.noteSwitch(rules);
        if (books.length == 0) {
            venue.setRules(rules);
            instruments.forEach(book -> switchBook(instruments.listed(book), rules));
        }
        for (int book : books) {
            switchBook(instruments.listed(book), rules);
        }
    }

    private void switchBook(Instrument instrument, Rules rules) {
        if (instrument.rules() != rules) {
            cancels.unfitFor(rules, instrument);
            instrument.setRules(rules);
            feed.updated(instrument);
        }
    }
}
