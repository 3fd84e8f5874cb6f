package meridian.operator.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;

/**
 * What a node said about itself. A node that did not answer has a missing {@code json}, and 0 for every number.
 *
 * @param keysRefused whether it could not be asked because of its keys or ours, and so may well be running
 */
public record NodeStatus(NodeConfig node, JsonNode json, boolean keysRefused) {
    public NodeStatus(NodeConfig node, JsonNode json) {
        this(node, json, false);
    }

    /** The witnesses' node IDs, according to the replica that has certified the most. */
    public static List<Integer> witnessIds(List<NodeStatus> statuses) {
        return statuses.stream()
                .max(Comparator.comparingLong(status -> status.number("certified")))
                .map(status ->
                        status.texts("witnesses").stream().map(Integer::valueOf).toList())
                .orElse(List.of());
    }

    /** To follow a sentence: why each of these is not ready, if it is not. */
    public static String troubles(List<NodeStatus> statuses) {
        return statuses.stream()
                .flatMap(status -> status.whyNotReady().map(reason -> "; " + status.name() + ": " + reason).stream())
                .collect(Collectors.joining());
    }

    /** What it said, or as much of the same form as can be said for it. */
    public JsonNode report() {
        if (answered()) {
            return json;
        }
        var silent = JsonNodeFactory.instance.objectNode().put("name", name()).put("role", node.rolesLabel());
        silent.put("ready", false).putArray("not_ready").add(whyNotReady().orElseThrow());
        return silent;
    }

    public String name() {
        return node.name();
    }

    public boolean answered() {
        return !json.isMissingNode();
    }

    public boolean ready() {
        return json.path("ready").asBoolean();
    }

    public long number(String key) {
        return json.path(key).asLong();
    }

    public String text(String key) {
        return json.path(key).asText();
    }

    public List<String> texts(String key) {
        List<String> texts = new ArrayList<>();
        json.path(key).forEach(element -> texts.add(element.asText()));
        return texts;
    }

    public long sequence() {
        return number("sequence");
    }

    public boolean leads() {
        return number("leader") == 1;
    }

    public boolean witnesses() {
        return number("witness") == 1;
    }

    /** The replicas of this role from which a front end takes output. */
    public List<String> servedBy(NodeRole role) {
        List<String> names = new ArrayList<>();
        json.path("served_by").path(role.label()).forEach(name -> names.add(name.asText()));
        return names;
    }

    public boolean hasFullDisk() {
        return number("disk_full") == 1;
    }

    public Optional<String> whyNotReady() {
        if (!answered()) {
            return Optional.of(
                    keysRefused
                            ? "does not answer, since its keys or yours were refused: see docs/runbooks/keys.md"
                            : "does not answer");
        }
        return Await.unless(ready(), String.join("; ", texts("not_ready")));
    }
}
