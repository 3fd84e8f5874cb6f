package meridian.protocol.version;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilderFactory;
import meridian.protocol.sbe.MessageHeaderDecoder;
import org.junit.jupiter.api.Test;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;

/** A message or field that the schema gains, and {@link KnownVersions} does not, would be used before every binary knew it. */
class KnownVersionsTest {
    @Test
    void theNewestVersionIsThatOfTheSchema() {
        assertThat(KnownVersions.ALL.newest()).isEqualTo(MessageHeaderDecoder.SCHEMA_VERSION);
    }

    @Test
    void everyVersionHasExactlyWhatTheSchemaSays() throws Exception {
        Element schema = DocumentBuilderFactory.newInstance()
                .newDocumentBuilder()
                .parse(Path.of("src/main/resources/meridian.xml").toFile())
                .getDocumentElement();
        List<Element> messages = elements(schema, "sbe:message");
        assertThat(messages).isNotEmpty();
        for (int version = ClusterVersions.FIRST; version <= KnownVersions.ALL.newest(); version++) {
            for (Element message : messages) {
                assertThat(KnownVersions.ALL.blockLength(version, Integer.parseInt(message.getAttribute("id"))))
                        .as("%s in version %d", message.getAttribute("name"), version)
                        .isEqualTo(blockLength(message, version));
            }
        }
    }

    @Test
    void aMessageIsAsLongAsItWasBeforeTheNextVersionThatChangedIt() {
        ClusterVersions known = new ClusterVersions(
                new ClusterVersion(3, 2),
                new ClusterVersion(4, 2).withMessage(99),
                new ClusterVersion(5, 2).withFields(99, 8),
                new ClusterVersion(6, 2),
                new ClusterVersion(7, 2).withFields(99, 12));

        assertThat(IntStream.rangeClosed(3, 7).map(version -> known.blockLength(version, 99)))
                .containsExactly(ClusterVersions.ABSENT, 8, 12, 12, ClusterVersions.WHOLE);
    }

    private static int blockLength(Element message, int version) throws ReflectiveOperationException {
        if (since(message) > version) {
            return ClusterVersions.ABSENT;
        }
        Class<?> decoder = Class.forName("meridian.protocol.sbe." + message.getAttribute("name") + "Decoder");
        for (Element field : elements(message, "field")) {
            if (since(field) > version) {
                return (int) decoder.getMethod(field.getAttribute("name") + "EncodingOffset")
                        .invoke(null);
            }
        }
        return ClusterVersions.WHOLE;
    }

    private static int since(Element element) {
        return element.hasAttribute("sinceVersion") ? Integer.parseInt(element.getAttribute("sinceVersion")) : 0;
    }

    private static List<Element> elements(Element parent, String tag) {
        NodeList found = parent.getElementsByTagName(tag);
        return IntStream.range(0, found.getLength())
                .mapToObj(index -> (Element) found.item(index))
                .toList();
    }
}
