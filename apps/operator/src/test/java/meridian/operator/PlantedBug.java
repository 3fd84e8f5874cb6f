package meridian.operator;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import meridian.client.Order;
import meridian.client.RejectedException;
import meridian.client.Response;
import meridian.client.TraderClient;
import meridian.operator.cluster.Await;
import meridian.operator.local.Distribution;
import meridian.operator.local.Launch;
import meridian.operator.local.Layout;
import meridian.operator.local.LocalCluster;
import meridian.operator.upgrade.RollingUpgrade;
import meridian.operator.venue.ExampleVenue;
import meridian.platform.NodeRole;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import static org.assertj.core.api.Assertions.assertThat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import meridian.operator.cluster.Await;
import meridian.operator.local.Directories;
import meridian.operator.local.Distribution;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.replica.snapshot.SnapshotStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import java.io.File;
import javax.tools.ToolProvider;

/** Compiles a faulty copy of one of the core's classes, so that the product needs no hook for it. */
final class PlantedBug {
    static final long FATAL_QUANTITY = 777_000;

    private static final Path SOURCE = Path.of("../../core/exchange/src/main/java/meridian/core/trading/OrderEntry.java");

    private PlantedBug() {}

    /** The present build, except that its core throws on an order of {@link #FATAL_QUANTITY}. */
    static Distribution buildIn(Path directory) throws IOException {
        String sound = Files.readString(SOURCE);
        String faulty = sound.replaceFirst(
                "RejectReason onNewOrder\\([^)]* (\\w+)\\) \\{",
                "$0 if ($1.quantity() == " + FATAL_QUANTITY + ") throw new ArithmeticException(\"planted\");");
        assertThat(faulty).isNotEqualTo(sound);
        Path source = Files.writeString(directory.resolve(SOURCE.getFileName()), faulty);
        List<String> classPath = new ArrayList<>(Distribution.current().classPath());
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(null, null, null, "-proc:none", "-d", directory.toString(), "-cp", String.join(File.pathSeparator, classPath), source.toString()))
                .isZero();
        classPath.add(0, directory.toString());
        return new Distribution(classPath);
    }
}
