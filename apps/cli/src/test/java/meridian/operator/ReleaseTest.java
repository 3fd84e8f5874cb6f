package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import javax.xml.xpath.XPathExpressionException;
import javax.xml.xpath.XPathFactory;
import meridian.operator.local.Distribution;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.xml.sax.InputSource;

@Tag("slow")
class ReleaseTest {
    @Test
    void theVersionIsThatOfThePomWithTheBuildThatNodesReport() throws XPathExpressionException {
        String inPom = XPathFactory.newInstance()
                .newXPath()
                .evaluate("/*/*[local-name()='version']", new InputSource("../../pom.xml"));
        StringWriter out = new StringWriter();

        int status = Main.commandLine("--version").setOut(new PrintWriter(out)).execute("--version");

        assertThat(status).isZero();
        assertThat(out.toString().strip())
                .isEqualTo(
                        "meridian %s (build %s)", inPom, Distribution.current().buildId());
    }
}
