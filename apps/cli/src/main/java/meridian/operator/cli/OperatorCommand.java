package meridian.operator.cli;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import meridian.client.OperatorClient;
import meridian.client.RejectedException;
import meridian.client.Response;
import meridian.operator.OperatorException;
import meridian.operator.office.Explanations;
import meridian.operator.venue.Catalogue;
import meridian.operator.venue.Passwords;
import meridian.operator.venue.Venue;
import meridian.protocol.TimelineName;
import meridian.protocol.sbe.RejectReason;
import picocli.CommandLine.Option;

/** A command that goes through an operator's session, so that the sequence records who gave it. */
public abstract class OperatorCommand extends ClusterCommand {
    /** Why the whole venue is held, which several requests can meet. */
    protected static final Map<RejectReason, String> HOLDS = Explanations.HOLDS;

    @Option(
            names = "--as",
            paramLabel = "SESSION",
            defaultValue = "${env:MERIDIAN_OPERATOR_SESSION:-" + Passwords.FIRST_OPERATOR + "}",
            description = "The operator's session. Default: $MERIDIAN_OPERATOR_SESSION, else 1.")
    private int sessionId;

    // Lets a command through while a program has the session; there is no gain in speed. It is off because that program
    // is logged out in the middle of its work. Give it when that program is hung or must stop (journal/bugs/U19).
    @Option(names = "--take-over", description = "Log in even if that logs another program out of the session.")
    private boolean takesOver;

    private Venue venue;
    private long timeline = TimelineName.NONE;

    protected Venue venue() {
        if (venue == null) {
            venue = target.venue(sessionId).takingOver(takesOver);
        }
        return venue;
    }

    /** Its requests then fail in any other timeline than that of these listings, where their IDs may belong to others. */
    protected Catalogue relyingOn(Catalogue catalogue) {
        timeline = catalogue.reference().timelines().present();
        return catalogue;
    }

    protected OperatorClient operator() {
        return venue().operatorIn(timeline);
    }

    /** Makes the request and, if the venue accepts it, says so. */
    protected int request(String achievement, Function<OperatorClient, CompletableFuture<Response.Done>> request) {
        return request(achievement, request, Map.of());
    }

    /** The same, for a request with rejections whose names alone would not tell an operator what to do. */
    protected int request(
            String achievement,
            Function<OperatorClient, CompletableFuture<Response.Done>> request,
            Map<RejectReason, String> explanations) {
        out().printf("%s (sequence %d).%n", achievement, sequenceOf(request, explanations));
        return 0;
    }

    /** Makes the request, and says nothing if the venue accepts it. */
    protected long sequenceOf(
            Function<OperatorClient, CompletableFuture<Response.Done>> request,
            Map<RejectReason, String> explanations) {
        try {
            return venue().requestIn(timeline, request);
        } catch (RejectedException e) {
            RejectReason reason = e.rejection().reason();
            String explanation = reason != RejectReason.NotPermitted && explanations.containsKey(reason)
                    ? explanations.get(reason)
                    : Explanations.common(reason, sessionId).orElse(null);
            throw explanation != null ? new OperatorException(explanation + " [" + reason + "]") : e;
        }
    }
}
