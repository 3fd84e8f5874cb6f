package meridian.operator.recovery;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Cluster;
import meridian.platform.Daemons;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.sequencer.standby.Promotion;
import meridian.sequencer.standby.PromotionPlan;

/** The sequencers of a site that is to be promoted, of which a majority has to take each step. */
public record SiteSequencers(Cluster cluster, String site, PrintWriter warnings) {
    /** How long the others are waited for once a majority has answered. */
    private static final long FOR_THE_REST_SECONDS = 5;

    /** Changes nothing. */
    public PromotionPlans plan(String otherwise) {
        Map<NodeConfig, PromotionPlan> plans = new LinkedHashMap<>();
        askAMajority("plan-promotion", Map.of(), otherwise)
                .forEach((sequencer, answer) -> plans.put(sequencer, planIn(answer, sequencer)));
        return new PromotionPlans(plans);
    }

    /** A sequencer of release 0.6.0 gives only the promotion, and whether it is under way. */
    private static PromotionPlan planIn(JsonNode answer, NodeConfig sequencer) {
        return new PromotionPlan(
                Promotion.of(name -> answer.path("promotion").path(name).asText()),
                answer.path("under_way").asBoolean(),
                answer.path("source").asText(sequencer.name()),
                texts(answer.path("silent")),
                texts(answer.path("earlier_timelines")),
                answer.path("promotions").asInt());
    }

    private static List<String> texts(JsonNode array) {
        List<String> texts = new ArrayList<>();
        array.forEach(element -> texts.add(element.asText()));
        return texts;
    }

    /**
     * The answers are in the cluster file's order.
     *
     * @param otherwise what the operator is told about the command if no majority agrees
     */
    @SuppressWarnings("FutureReturnValueIgnored") // Each answer is joined.
    public Map<NodeConfig, JsonNode> askAMajority(String action, Map<String, String> parameters, String otherwise) {
        List<NodeConfig> sequencers = cluster.site(site).nodes(NodeRole.SEQUENCER);
        Map<NodeConfig, CompletableFuture<JsonNode>> asked = new LinkedHashMap<>();
        sequencers.forEach(sequencer -> asked.put(
                sequencer,
                CompletableFuture.supplyAsync(
                        () -> cluster.action(sequencer, action, parameters),
                        task -> new Daemons(action).newThread(task).start())));
        AtomicInteger agreed = new AtomicInteger();
        asked.values()
                .forEach(answer -> answer.thenRun(() -> {
                    if (2 * agreed.incrementAndGet() > sequencers.size()) {
                        asked.values().forEach(other -> other.orTimeout(FOR_THE_REST_SECONDS, TimeUnit.SECONDS));
                    }
                }));
        Map<NodeConfig, JsonNode> answers = new LinkedHashMap<>();
        asked.forEach((sequencer, answer) -> {
            try {
                answers.put(sequencer, answer.join());
            } catch (CompletionException e) {
                warnings.println("Warning: "
                        + Objects.requireNonNullElse(e.getCause().getMessage(), sequencer.name() + " does not answer"));
            }
        });
        if (2 * answers.size() <= sequencers.size()) {
            throw new OperatorException("only " + answers.size() + " of the " + sequencers.size() + " sequencers of "
                    + site + " can take over; " + otherwise);
        }
        return answers;
    }
}
