package meridian.frontend.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonTextTest {
    @Test
    void everyKindOfValueIsWrittenAsVertxWritesIt() {
        JsonObject answer = new JsonObject()
                .put("text", "\"größer\"\n")
                .put("numbers", JsonObject.of("small", -1, "large", Long.MAX_VALUE))
                .put(
                        "list",
                        List.of(
                                JsonObject.of("flag", true),
                                new JsonArray().add("1.5").add(2)))
                .putNull("nothing")
                .put("empty", new JsonObject());

        assertThat(JsonText.bytes(answer).toString(StandardCharsets.UTF_8)).isEqualTo(answer.encode());
    }

    /** An answer repeats a client's reqId, which may be any string that JSON can hold. */
    @ParameterizedTest
    @ValueSource(strings = {"\uD83D\uDE00", "\uD83D", "\u0000"})
    void anyTextComesBackAsItWas(String text) {
        JsonObject answer = JsonObject.of("reqId", text, "list", JsonArray.of(text));

        assertThat(new JsonObject(JsonText.bytes(answer).toString(StandardCharsets.UTF_8)))
                .isEqualTo(answer);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"a\":1,\"a\":1}", "{\"a\":null,\"a\":2}", "{\"a\":[{\"b\":{},\"b\":[]}]}"})
    void aNameMayNotComeTwice(String request) {
        assertThatThrownBy(() -> JsonText.object(request.getBytes(StandardCharsets.UTF_8)))
                .isInstanceOf(Refusal.class)
                .hasMessageContaining("twice");
    }
}
