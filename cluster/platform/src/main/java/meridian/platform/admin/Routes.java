package meridian.platform.admin;

import java.io.IOException;
import java.net.URL;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import meridian.platform.Admin;
import meridian.platform.NodeConfig;
import meridian.platform.net.NodeKeys;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What is at each path of an admin port, and who may have it. */
final class Routes {
    private static final Logger LOG = LoggerFactory.getLogger(Routes.class);
    private static final String FOREIGN_HOST =
            "the Host header must give this node's admin address as the cluster file does, or localhost";

    /** Each has its own threads, so that a crowd in one does not hold up the others. */
    enum Lane {
        PAGES(2),
        /** These may wait for other nodes. */
        PUBLIC_VIEWS(2),
        PEERS(2),
        OPERATORS(8);

        final int threads;

        Lane(int threads) {
            this.threads = threads;
        }
    }

    record Work(Lane lane, Callable<Reply> task) {
        Reply perform(Request request) {
            try {
                return task.call();
            } catch (Exception e) {
                if (lane == Lane.OPERATORS) { // Otherwise anybody could fill the disk.
                    LOG.warn("{} {} failed: {}", request.path(), request.parameters(), e.toString());
                }
                return Reply.error(409, reasonOf(e));
            }
        }
    }

    private final AdminRegistry registry;
    private final Optional<NodeKeys> keys;
    private final Sites sites;

    Routes(AdminRegistry registry, Optional<NodeKeys> keys, Sites sites) {
        this.registry = registry;
        this.keys = keys;
        this.sites = sites;
    }

    Work workFor(Request request) {
        // With keys, a browser has already checked the name against the node's certificate.
        if (keys.isEmpty() && !sites.namesThisNode(request.host())) {
            return refusal(403, FOREIGN_HOST);
        }
        return switch (request.path()) {
            case "/status" ->
                page(() -> Reply.json(
                        200, mayRead(request) ? registry.status() : Confidential.leftOutOf(registry.status())));
            case "/metrics" ->
                page(() ->
                        new Reply(200, PrometheusPage.CONTENT_TYPE, PrometheusPage.render(registry, mayRead(request))));
            case "/health" -> page(() -> Reply.json(200, Map.of("alive", true)));
            case "/ready" -> page(this::readiness);
            default -> registered(request, request.path());
        };
    }

    private Reply readiness() throws IOException {
        List<String> reasons = registry.reasonsNotReady();
        return Reply.json(reasons.isEmpty() ? 200 : 503, Map.of("not_ready", reasons));
    }

    private Work registered(Request request, String path) {
        URL file = registry.fileAt(path);
        if (file != null) {
            return page(() -> Reply.file(file));
        }
        Admin.Action view = registry.viewAt(path);
        if (view != null) {
            return keys.isEmpty() || certifiedOperator(request).isPresent()
                    ? new Work(Lane.OPERATORS, () -> show(view, request.parameters()))
                    : refusal(403, path + " needs an operator's certificate");
        }
        Admin.Action publicView = registry.publicViewAt(path);
        if (publicView != null) {
            return new Work(Lane.PUBLIC_VIEWS, () -> {
                Map<String, String> parameters = new LinkedHashMap<>(request.parameters());
                parameters.put(Confidential.MAY_SEE, Boolean.toString(mayRead(request)));
                return show(publicView, parameters);
            });
        }
        AdminRegistry.PeerAction peerAction = registry.peerActionAt(path);
        return peerAction == null ? action(request, path) : peerAction(request, peerAction);
    }

    private Work peerAction(Request request, AdminRegistry.PeerAction action) {
        Optional<String> caller = keys.isPresent()
                ? keys.get().nodeOf(request.certificate()).map(NodeConfig::name)
                : Optional.ofNullable(request.parameters().get(AdminClient.CALLER));
        boolean fromAProgram =
                request.method().equals("POST") && request.claimedOperator() != null && sites.mayPost(request);
        return caller.isPresent() && fromAProgram
                ? new Work(Lane.PEERS, () -> Reply.json(200, action.perform(caller.get(), request.parameters())))
                : refusal(403, request.path() + " is for the cluster's nodes");
    }

    private static Reply show(Admin.Action view, Map<String, String> parameters) throws Exception {
        try {
            return Reply.json(200, view.perform(parameters));
        } catch (IllegalArgumentException | TimeoutException e) {
            return Reply.error(e instanceof TimeoutException ? 503 : 400, e.toString());
        }
    }

    private Work action(Request request, String path) {
        Admin.Action action = registry.actionAt(path);
        if (action == null) {
            return refusal(404, "this node has nothing at " + path);
        }
        if (!request.method().equals("POST")) {
            return refusal(405, path + " needs POST");
        }
        if (!sites.mayPost(request)) {
            return refusal(403, FOREIGN_HOST + ", and an Origin header must name one of the cluster's admin ports");
        }
        // The header is required even with a certificate, because another site's page cannot make a browser add it.
        Optional<String> operator = request.claimedOperator() != null && keys.isPresent()
                ? certifiedOperator(request)
                : Optional.ofNullable(request.claimedOperator());
        if (operator.isEmpty()) {
            return refusal(
                    403,
                    path + " needs the " + AdminServer.OPERATOR_HEADER
                            + " header and, with TLS, an operator's certificate");
        }
        return new Work(Lane.OPERATORS, () -> {
            try {
                registry.audit(operator.get(), path, request.parameters());
                return Reply.json(200, action.perform(request.parametersWithPassword()));
            } catch (Exception e) {
                registry.auditFailure(path, reasonOf(e));
                throw e;
            }
        });
    }

    private static String reasonOf(Exception failure) {
        return failure.getMessage() == null ? failure.toString() : failure.getMessage();
    }

    private boolean mayRead(Request request) {
        return keys.isEmpty() || keys.get().rankOf(request.certificate()) != NodeKeys.Rank.STRANGER;
    }

    private Optional<String> certifiedOperator(Request request) {
        return keys.orElseThrow().rankOf(request.certificate()) == NodeKeys.Rank.OPERATOR
                ? Optional.of(request.certificate().getSubjectX500Principal().getName())
                : Optional.empty();
    }

    private static Work page(Callable<Reply> task) {
        return new Work(Lane.PAGES, task);
    }

    private static Work refusal(int status, String reason) {
        return page(() -> Reply.error(status, reason));
    }
}
