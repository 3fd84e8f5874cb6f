package meridian.operator;

import java.io.IOException;
import java.io.StringReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;

/** All of an SBE schema that decides the bytes: each message, field and value of an enumeration, by its name. */
record Schema(int version, Map<String, Part> parts) {
    /** @param sinceVersion for a value of an enumeration, the highest there is: the schema does not say when one came */
    record Part(String encoding, int sinceVersion) {}

    static Schema parse(String xml) {
        Element schema = rootOf(xml);
        Map<String, Part> parts = new TreeMap<>();
        Map<String, String> types = new HashMap<>();
        for (Element type : within(schema, "type")) {
            types.put(
                    type.getAttribute("name"),
                    type.getAttribute("primitiveType") + " x " + type.getAttribute("length"));
        }
        for (Element choice : within(schema, "enum")) {
            types.put(choice.getAttribute("name"), choice.getAttribute("encodingType"));
            for (Element value : within(choice, "validValue")) {
                parts.put(nameOf(choice, value), new Part(value.getTextContent(), Integer.MAX_VALUE));
            }
        }
        for (Element message : within(schema, "sbe:message")) {
            parts.put(message.getAttribute("name"), new Part(message.getAttribute("id"), since(message)));
            int place = 0;
            for (Element field : within(message, "field")) {
                String type = types.getOrDefault(field.getAttribute("type"), field.getAttribute("type"));
                parts.put(
                        nameOf(message, field),
                        new Part(type + " in place " + ++place, Math.max(since(message), since(field))));
            }
        }
        return new Schema(Integer.parseInt(schema.getAttribute("version")), parts);
    }

    /** The parts of an earlier schema that this one lacks, or encodes in another way. */
    List<String> changesTo(Schema earlier) {
        return earlier.parts.keySet().stream()
                .filter(name -> !parts.containsKey(name)
                        || !parts.get(name)
                                .encoding()
                                .equals(earlier.parts.get(name).encoding()))
                .toList();
    }

    /** The messages and fields that the earlier schema lacks, although this one says that its version has them. */
    List<String> addedWithinVersionOf(Schema earlier) {
        return parts.keySet().stream()
                .filter(name ->
                        !earlier.parts.containsKey(name) && parts.get(name).sinceVersion() <= earlier.version)
                .toList();
    }

    private static Element rootOf(String xml) {
        try {
            return DocumentBuilderFactory.newInstance()
                    .newDocumentBuilder()
                    .parse(new InputSource(new StringReader(xml)))
                    .getDocumentElement();
        } catch (IOException | SAXException | ParserConfigurationException e) {
            throw new AssertionError(e);
        }
    }

    private static String nameOf(Element parent, Element child) {
        return parent.getAttribute("name") + "." + child.getAttribute("name");
    }

    private static int since(Element element) {
        return element.hasAttribute("sinceVersion") ? Integer.parseInt(element.getAttribute("sinceVersion")) : 0;
    }

    private static List<Element> within(Element parent, String tag) {
        NodeList found = parent.getElementsByTagName(tag);
        return IntStream.range(0, found.getLength())
                .mapToObj(index -> (Element) found.item(index))
                .toList();
    }
}
