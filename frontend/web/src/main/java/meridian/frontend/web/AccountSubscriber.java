package meridian.frontend.web;

import io.vertx.core.json.JsonObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** A WebSocket for the private streams. */
final class AccountSubscriber extends Conversation implements AccountStream.Listener {
    /** One record can cancel 10,000 orders. */
    private static final int MOST_UNSENT_BYTES = 8 << 20;

    private static final Pattern TOPIC =
            Pattern.compile("(order|execution)(\\.spot|\\.linear)?|position(\\.linear)?|wallet");

    private final PrivateApi api;
    private final ServerThread thread;
    private final Set<String> topics = ConcurrentHashMap.newKeySet();

    /** Null until it has signed. */
    private Key key;

    /** Until the stream has begun: the answer to its auth, and then those that must not overtake that. */
    private final List<JsonObject> heldAnswers = new ArrayList<>();

    AccountSubscriber(Program program, Caller caller, PrivateApi api, ServerThread thread) {
        super(program, caller, MOST_UNSENT_BYTES);
        this.thread = thread;
        this.api = api;
    }

    @Override
    void answer(byte[] text) {
        JsonObject answer = JsonObject.of("success", true, "ret_msg", "");
        boolean wasSignedIn = key != null;
        try {
            JsonObject request = JsonText.object(text);
            String operation = String.valueOf(request.getValue("op"));
            answer.put("op", operation).put("req_id", Objects.toString(request.getValue("req_id"), ""));
            switch (operation) {
                case "ping" -> answer.put("ret_msg", "pong");
                case "auth" -> signIn(request);
                case "subscribe" -> topics.addAll(permittedTopics(request));
                case "unsubscribe" -> permittedTopics(request).forEach(topics::remove);
                default -> throw Refusal.badParameter("op must be auth, subscribe, unsubscribe or ping");
            }
        } catch (Refusal refusal) {
            refuse(answer, refusal);
        }
        if (!heldAnswers.isEmpty() || (key != null && !wasSignedIn)) {
            heldAnswers.add(answer);
        } else {
            send(answer);
        }
    }

    @Override
    void onClosed() {
        if (key != null) {
            api.streams().leave(key, this);
        }
    }

    @Override
    public void onFollowing() {
        try {
            key.loss().to(program()).onStream();
        } catch (Refusal lost) {
            onEnded(lost);
            return;
        }
        thread.call(() -> {
            heldAnswers.forEach(this::send);
            heldAnswers.clear();
        });
    }

    @Override
    public boolean wants(String topic) {
        return topics.contains(topic);
    }

    @Override
    public void onMessage(String message) {
        thread.call(() -> {
            if (heldAnswers.isEmpty()) {
                send(message);
            }
        });
    }

    @Override
    public void onEnded(Refusal reason) {
        thread.call(() -> {
            if (!heldAnswers.isEmpty() && reason.retCode != Refusal.NO_CODE) {
                send(refuse(heldAnswers.get(0), reason));
            }
            close(reason.getMessage());
        });
    }

    private void signIn(JsonObject request) {
        if (key != null) {
            throw Refusal.badParameter("a connection signs in once");
        }
        Keyring.Auth auth = api.keyring().verify(request, address());
        key = auth.key();
        // Never inside this call, since the answer to the auth has yet to be held.
        thread.execute(() -> follow(auth.verdict()));
    }

    private void follow(AuthWitnesses.Verdict verdict) {
        thread.await(verdict.prompt(), (original, copied) -> {
            if (copied == null && !isClosing()) {
                api.streams().join(key, this);
            }
        });
        thread.await(verdict.whole(), (original, copied) -> {
            if (copied != null) {
                onEnded(copied);
            }
        });
    }

    private List<String> permittedTopics(JsonObject request) {
        if (key == null) {
            throw Refusal.unknownKey("send auth first");
        }
        for (String topic : topicsOf(request)) {
            if (!TOPIC.matcher(topic).matches()) {
                throw Refusal.badParameter(
                        topic
                                + ": a topic is one of order, execution, position, wallet; the first three may end in a category, as in order.linear");
            }
        }
        return topicsOf(request);
    }

    private static JsonObject refuse(JsonObject answer, Refusal refusal) {
        return answer.put("success", false).put("ret_code", refusal.retCode).put("ret_msg", refusal.getMessage());
    }
}
