package meridian.sequencer.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import meridian.platform.ClusterConfig;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.config.ConfigException;
import meridian.platform.node.LiveNode;
import meridian.sequencer.Sequencer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A sequencer is started on a Ratis in which one name has been changed throughout. */
class RatisInternalsTest {
    @ParameterizedTest
    @CsvSource({
        "version=3.2.2, version=3.2.3, it is version 3.2.3",
        "serverExecutor, memberExecutor, RaftServerImpl has no field serverExecutor",
        "updateCommit, reviseCommit, LeaderStateImpl has no method updateCommit",
    })
    void anotherRatisIsRefusedBeforeTheLogIsTouched(String name, String newName, String error, @TempDir Path directory)
            throws Exception {
        Class<?> sequencer = new Renaming(name, newName).loadClass(Sequencer.class.getName());
        ClusterConfig cluster =
                new ClusterLayout(directory).nodes(NodeRole.SEQUENCER, 1).build();
        try (LiveNode node = LiveNode.embedded(cluster, "sequencer-1")) {
            assertThatThrownBy(() -> sequencer
                            .getMethod("start", Node.class, boolean.class)
                            .invoke(null, node, true))
                    .cause()
                    .isInstanceOf(ConfigException.class)
                    .hasMessageContaining("needs Apache Ratis 3.2.2")
                    .hasMessageContaining(error);
            assertThat(node.config().directory().resolve("raft")).doesNotExist();
        }
    }

    /** Loads Ratis and the sequencer afresh. The names are of one length, so Ratis's class files stay well formed. */
    private static final class Renaming extends ClassLoader {
        private final String name;
        private final String newName;

        Renaming(String name, String newName) {
            super(Renaming.class.getClassLoader());
            this.name = name;
            this.newName = newName;
        }

        @Override
        protected synchronized Class<?> loadClass(String className, boolean resolve) throws ClassNotFoundException {
            if (!className.startsWith("org.apache.ratis.") && !className.startsWith("meridian.sequencer.")) {
                return super.loadClass(className, resolve);
            }
            Class<?> loaded = findLoadedClass(className);
            if (loaded != null) {
                return loaded;
            }
            byte[] bytes = read(className.replace('.', '/') + ".class");
            if (bytes == null) {
                throw new ClassNotFoundException(className);
            }
            return defineClass(className, bytes, 0, bytes.length);
        }

        @Override
        public InputStream getResourceAsStream(String path) {
            byte[] bytes = read(path);
            return bytes == null ? null : new ByteArrayInputStream(bytes);
        }

        private byte[] read(String path) {
            try (InputStream file = getParent().getResourceAsStream(path)) {
                if (file == null) {
                    return null;
                }
                String text = new String(file.readAllBytes(), ISO_8859_1);
                return (path.contains("ratis") ? text.replace(name, newName) : text).getBytes(ISO_8859_1);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
