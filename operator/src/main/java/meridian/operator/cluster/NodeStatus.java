package meridian.operator.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import meridian.platform.NodeConfig;

/** What a node said about itself. A node that did not answer has a missing {@code json}, and 0 for every number. */
public record NodeStatus(NodeConfig node, JsonNode json) {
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

    public long sequence() {
        return number("sequence");
    }

    public boolean leads() {
        return number("leader") == 1;
    }

    public boolean witnesses() {
        return number("witness") == 1;
    }

    public Optional<String> whyNotReady() {
        if (!answered()) {
            return Optional.of("does not answer");
        }
        List<String> reasons = new ArrayList<>();
        json.path("not_ready").forEach(reason -> reasons.add(reason.asText()));
        return Await.unless(ready(), String.join("; ", reasons));
    }
}
