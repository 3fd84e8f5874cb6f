package meridian.operator.office.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class DescriptionTest {
    @Test
    void itHasExactlyThePathsThatAreServed() throws IOException {
        List<String> described = new ArrayList<>();
        try (InputStream text = OfficeServer.class.getResourceAsStream("openapi.yaml")) {
            String path = "";
            for (String line : new String(text.readAllBytes(), StandardCharsets.UTF_8).split("\n", -1)) {
                if (line.startsWith("  /")) {
                    path = line.strip().replace(":", "");
                } else if (line.matches(" {4}(get|post|put|delete):")) {
                    described.add(line.strip().replace(":", " ").toUpperCase(Locale.ROOT) + path);
                }
            }
        }

        assertThat(new Endpoints(null, null, new EventFeed(Optional.empty(), 0)).routes())
                .extracting(route -> route.method() + " " + route.path())
                .containsExactlyInAnyOrderElementsOf(described);
    }
}
