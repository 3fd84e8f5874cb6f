package meridian.frontend.web;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.vertx.core.json.JsonArray;
import io.vertx.core.json.JsonObject;
import io.vertx.core.json.jackson.DatabindCodec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;

/** Reads JSON with every number and flag as the text that was sent, so that no amount passes through a double. */
final class JsonText {
    private static final int MOST_DEPTH = 8;
    private static final JsonFactory FACTORY = JsonFactory.builder()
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
        ByteArrayOutputStream text = new ByteArrayOutputStream(0);
        try (JsonGenerator generator = FACTORY.createGenerator(text).setCodec(DatabindCodec.mapper())) {
            write(object, generator);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Unpooled.wrappedBuffer(text.toByteArray());
    }

    /** Answers are nearly all of these few kinds, for which the search for a serializer would take longer than the writing. */
    private static void write(Object value, JsonGenerator generator) throws IOException {
        if (value instanceof String text) {
            generator.writeString(text);
        } else if (value instanceof Integer || value instanceof Long) {
            generator.writeNumber(((Number) value).longValue());
        } else if (value instanceof JsonObject object) {
            generator.writeStartObject();
            for (Map.Entry<String, Object> field : object.getMap().entrySet()) {
                generator.writeFieldName(field.getKey());
                write(field.getValue(), generator);
            }
            generator.writeEndObject();
        } else {
            generator.writeObject(value);
        }
    }

    private static Object value(JsonParser parser) throws IOException {
        if (parser.currentToken() == JsonToken.START_OBJECT) {
            JsonObject object = new JsonObject();
            while (parser.nextValue() != JsonToken.END_OBJECT) {
                int before = object.size();
                if (object.put(parser.currentName(), value(parser)).size() == before) {
                    throw new JsonParseException(parser, "a name is given twice");
                }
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
