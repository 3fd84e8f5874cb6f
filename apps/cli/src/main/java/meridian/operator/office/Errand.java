package meridian.operator.office;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import meridian.client.OperatorClient;
import meridian.client.OperatorRequests;
import meridian.client.RejectedException;
import meridian.client.RejectionText;
import meridian.client.Response;
import meridian.client.SessionException;
import meridian.client.query.QueryClient;
import meridian.client.query.ReferenceData.Asset;
import meridian.client.query.SessionTerms;
import meridian.client.query.VenueTimelines.Timeline;
import meridian.operator.OperatorException;
import meridian.operator.venue.Catalogue;
import meridian.operator.venue.Venue;
import meridian.protocol.TimelineName;
import meridian.protocol.sbe.RejectReason;

/**
 * All that one caller's request asks of the venue. It stays within one timeline, since after a loss of records an ID may mean something else
 * and a check may no longer hold (journal/1640).
 */
public final class Errand {
    private final Clerk clerk;
    private long timeline = TimelineName.NONE;
    private boolean mayHaveActed;
    private long unless;

    public Errand(Clerk clerk) {
        this.clerk = clerk;
    }

    public int sessionId() {
        return clerk.sessionId();
    }

    /** Whether any of its steps has been carried out, or has been sent and has had no outcome. */
    public boolean mayHaveActed() {
        return mayHaveActed;
    }

    /** Throws a {@link Refusal} with the status 401 once the password no longer opens the session, and with 503 in another timeline. */
    public <T> T query(Function<QueryClient, T> question) {
        return clerk.query(client -> {
            stayIn(client.connectedTimeline());
            T answer = question.apply(client);
            stayIn(client.connectedTimeline());
            return answer;
        });
    }

    private void stayIn(long present) {
        if (timeline != TimelineName.NONE && present != timeline) {
            throw Refusal.unavailable("the venue has begun another timeline meanwhile");
        }
        timeline = present;
    }

    private long timeline() {
        if (timeline == TimelineName.NONE) {
            timeline = clerk.timeline();
        }
        return timeline;
    }

    public Optional<SessionTerms> session(int sessionId) {
        return query(client -> Venue.termsOf(client, sessionId));
    }

    public int highestAccountId() {
        return query(QueryClient::venue).highestAccountId();
    }

    /** The timelines that began where records may have been lost, oldest first. */
    public List<Timeline> losses() {
        int anyAccount = highestAccountId(); // The reference data has the timelines too, but is far longer.
        return query(client -> anyAccount == 0 ? client.reference().timelines() : client.timelines(anyAccount))
                .all()
                .stream()
                .filter(Timeline::followsALoss)
                .toList();
    }

    public Asset asset(String symbol) {
        return lookUp(listed -> listed.asset(symbol));
    }

    public Asset asset(int assetId) {
        return asset(Integer.toString(assetId));
    }

    /** For a listing's fixed terms. */
    public <T> T lookUp(Function<Catalogue, T> terms) {
        try {
            return clerk.catalogueOf(timeline()).map(terms).orElseGet(() -> lookUpAfresh(terms));
        } catch (OperatorException mayBeNew) {
            return lookUpAfresh(terms);
        }
    }

    private <T> T lookUpAfresh(Function<Catalogue, T> terms) {
        Catalogue fresh = new Catalogue(query(QueryClient::reference));
        clerk.keep(fresh, timeline);
        try {
            return terms.apply(fresh);
        } catch (OperatorException e) {
            throw new Refusal(422, RejectReason.UnknownAsset.name(), e.getMessage());
        }
    }

    /** Returns false if it had been carried out before, and throws a {@link Refusal} for any other rejection. */
    public boolean carryOut(Change change) {
        return isNew(change, attempt(change::send));
    }

    void decideUnless(long closedNumber) {
        unless = closedNumber;
    }

    /** The same for the step that decides the request. The venue refuses it once another copy of the request has been refused. */
    public boolean decide(Change change) {
        return isNew(change, attemptToDecide(change::send));
    }

    Optional<Response.Rejected> attemptToDecide(Function<OperatorRequests, CompletableFuture<Response.Done>> request) {
        Optional<Response.Rejected> rejection = attempt(operator -> request.apply(operator.unless(unless)));
        boolean isBeforeVersionSeven =
                rejection.isPresent() && rejection.get().reason() == RejectReason.FeatureNotActive;
        return isBeforeVersionSeven ? attempt(request) : rejection;
    }

    private boolean isNew(Change change, Optional<Response.Rejected> rejection) {
        if (rejection.isPresent() && rejection.get().reason() != change.repeat()) {
            throw refusal(rejection.get(), change.explain(rejection.get(), number -> ""));
        }
        return rejection.isEmpty();
    }

    /** Empty if it has been carried out. */
    public Optional<Response.Rejected> attempt(Function<OperatorRequests, CompletableFuture<Response.Done>> request) {
        OperatorClient used = clerk.operatorIn(timeline(), () -> session(sessionId()));
        boolean hadActed = mayHaveActed;
        mayHaveActed = true;
        try {
            clerk.heardOf(Venue.outcome(request.apply(used)).sequence());
            return Optional.empty();
        } catch (RejectedException e) {
            mayHaveActed = hadActed;
            clerk.heardOf(e.rejection().sequence());
            return Optional.of(e.rejection());
        } catch (SessionException e) {
            clerk.forget(used);
            throw e;
        }
    }

    public Refusal refusal(Response.Rejected rejection) {
        return refusal(rejection, RejectionText.IN_UNITS.of(rejection));
    }

    Refusal refusal(Response.Rejected rejection, String explanation) {
        int status = switch (rejection.reason()) {
            case NotPermitted, AccessUnconfirmed -> 403;
            case ReferenceConflict, SimilarReference, ReferenceContentsUnknown -> 409;
            case RateLimit -> 429;
            case SessionDisabled, LoginEnded -> 401;
            case VenueRestarted -> 503;
            default -> 422;
        };
        return new Refusal(
                status,
                rejection.reason().name(),
                Explanations.common(rejection.reason(), sessionId()).orElse(explanation));
    }
}
