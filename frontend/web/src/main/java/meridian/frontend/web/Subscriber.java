package meridian.frontend.web;

import io.vertx.core.json.DecodeException;
import io.vertx.core.json.Json;
import io.vertx.core.json.JsonObject;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;

/** A WebSocket for market data. */
final class Subscriber extends Conversation {
    private static final int MOST_UNSENT_BYTES = 1 << 20;
    private static final int MOST_TOPICS = 200;

    private final String category;
    private final Streams streams;
    private final Map<String, Topic> topics = new HashMap<>();

    Subscriber(Program program, String category, Streams streams, Caller caller) {
        super(program, caller, MOST_UNSENT_BYTES);
        this.category = category;
        this.streams = streams;
    }

    @Override
    void onClosed() {
        topics.values().forEach(topic -> topic.subscribers.remove(this));
    }

    @Override
    void answer(byte[] text) {
        JsonObject answer = JsonObject.of("success", true, "ret_msg", "");
        List<String> snapshots = new ArrayList<>();
        try {
            if (!(Json.decodeValue(new String(text, StandardCharsets.UTF_8)) instanceof JsonObject request)
                    || !(request.getValue("op") instanceof String operation)) {
                throw Refusal.badParameter("a request is a JSON object with an op");
            }
            answer.put("op", operation).put("req_id", Objects.toString(request.getValue("req_id"), ""));
            switch (operation) {
                case "ping" -> answer.put("ret_msg", "pong");
                case "subscribe" -> subscribe(topicsOf(request), snapshots);
                case "unsubscribe" ->
                    topicsOf(request).stream()
                            .map(topics::remove)
                            .filter(Objects::nonNull)
                            .forEach(topic -> topic.subscribers.remove(this));
                default -> throw Refusal.badParameter("op must be subscribe, unsubscribe or ping");
            }
        } catch (Refusal refusal) {
            answer.put("success", false).put("ret_msg", refusal.getMessage());
        } catch (DecodeException e) {
            answer.put("success", false).put("ret_msg", "that is not JSON");
        }
        send(answer);
        snapshots.forEach(this::send);
        caller.onAnswered(snapshots.stream().mapToLong(String::length).sum());
    }

    /** To each that can be had. The refusal names the others. */
    private void subscribe(List<String> names, List<String> snapshots) {
        if (topics.size()
                        + names.stream()
                                .filter(name -> !topics.containsKey(name))
                                .count()
                > MOST_TOPICS) {
            throw Refusal.tooMany("a connection may have " + MOST_TOPICS + " topics");
        }
        Map<String, String> refusedByReason = new LinkedHashMap<>();
        for (String name : names) {
            try {
                Topic topic = topics.containsKey(name) ? topics.get(name) : streams.find(name, category);
                Optional.ofNullable(topic.snapshot()).ifPresent(snapshots::add);
                if (topics.put(name, topic) == null) {
                    streams.join(topic, this);
                }
            } catch (Refusal refusal) {
                refusedByReason.merge(refusal.getMessage(), name, (earlier, later) -> earlier + ", " + later);
            }
        }
        if (!refusedByReason.isEmpty()) {
            throw Refusal.badParameter(refusedByReason.entrySet().stream()
                    .map(refused -> refused.getValue() + ": " + refused.getKey())
                    .collect(Collectors.joining("; ")));
        }
    }
}
