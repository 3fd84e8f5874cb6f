package meridian.platform.admin;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.nio.charset.StandardCharsets;

record Reply(int status, String contentType, byte[] body) {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String JSON_TYPE = "application/json";

    static Reply json(int status, Object value) throws IOException {
        return new Reply(status, JSON_TYPE, JSON.writeValueAsBytes(value));
    }

    static Reply file(URL source) throws IOException {
        String extension = source.getPath().substring(source.getPath().lastIndexOf('.') + 1);
        String type = "text/" + (extension.equals("js") ? "javascript" : extension) + "; charset=utf-8";
        try (InputStream content = source.openStream()) {
            return new Reply(200, type, content.readAllBytes());
        }
    }

    static Reply error(int status, String message) {
        String json =
                JsonNodeFactory.instance.objectNode().put("error", message).toString();
        return new Reply(status, JSON_TYPE, json.getBytes(StandardCharsets.UTF_8));
    }
}
