package meridian.frontend.web;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** Reads JSON with every number and flag as the text that was sent, so that no amount passes through a double. */
final class JsonText {
    private static final int MOST_DEPTH = 8;
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .streamReadConstraints(
                    StreamReadConstraints.builder().maxNestingDepth(MOST_DEPTH).build())
            .build();

    private JsonText() {}

    static JsonObject object(byte[] json) {
        try (JsonParser parser = FACTORY.createParser(json)) {
            if (parser.nextToken() == JsonToken.START_OBJECT
                    && value(parser) instanceof JsonObject object
                    && parser.nextToken() == null) {
                return object;
            }
            throw Refusal.badParameter("a request is one JSON object");
        } catch (IOException e) {
            throw Refusal.badParameter("that is not JSON, or it has a name twice");
        }
    }

    static ByteBuf bytes(JsonObject object) {
        return Unpooled.wrappedBuffer(object.encode().getBytes(StandardCharsets.UTF_8));
    }

    private static Object value(JsonParser parser) throws IOException {
        if (parser.currentToken() == JsonToken.START_OBJECT) {
            JsonObject object = new JsonObject();
            while (parser.nextValue() != JsonToken.END_OBJECT) {
                object.put(parser.currentName(), value(parser));
            }
            return object;
        }
        if (parser.currentToken() == JsonToken.START_ARRAY) {
            JsonArray array = new JsonArray();
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                array.add(value(parser));
            }
            return array;
        }
        return parser.getValueAsString();
    }
}
