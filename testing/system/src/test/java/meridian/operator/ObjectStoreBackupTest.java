package meridian.operator;

import static meridian.operator.SteadyTrading.whileBobTrades;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import meridian.backup.place.Place;
import meridian.client.Response;
import meridian.operator.venue.ExampleVenue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(600)
class ObjectStoreBackupTest extends BackupScene {
    private static final String PLACE = "s3://backups/venue/one";

    @Test
    void aBackupIsLateWhileTheStoreIsDownAndThenCatchesUp() throws IOException {
        create(layout());
        form();
        try (Seaweed store = new Seaweed(home.resolve("store"));
                Place place = Place.named(PLACE, store.environment())) {
            store.start();
            Process backup = launch(
                    store.environment(),
                    "backup --continuous --every 1 --metrics 127.0.0.1:" + metricsPort + " --to " + PLACE + " -c "
                            + cluster.directory());
            whileBobTrades(cluster, () -> {
                succeed("snapshot");
                awaitBackupOfAll(place);
                awaitAge("meridian_backup_files_age_seconds", Double::isFinite);
                store.close();
                awaitAge("meridian_backup_age_seconds", seconds -> seconds >= 8);
            });
            store.start();
            awaitAge("meridian_backup_age_seconds", seconds -> seconds < 8);
            long traded = cluster.venue().presentSequence();
            String hash = hashAt(traded);
            List<Response> heard = responsesOf(ExampleVenue.BOB, traded);
            awaitBackupOfAll(place);
            backup.destroyForcibly();

            Map<String, String> wrongKey = new HashMap<>(store.environment());
            wrongKey.put("AWS_SECRET_ACCESS_KEY", "wrong-secret");
            assertThat(run(wrongKey, "restore --verify --from " + PLACE, 1))
                    .contains("Status Code: 403")
                    .doesNotContain("wrong-secret");
            run(store.environment(), "restore --from " + PLACE + " -c " + home.resolve("copy"), 0);
            startRestored(home.resolve("copy"));

            assertThat(hashAt(traded)).isEqualTo(hash);
            assertThat(responsesOf(ExampleVenue.BOB, traded)).isEqualTo(heard);
            expectLargeAndManyObjectsToBeKept(place);
            expectNothingToBeGuessed(store.environment());
        }
    }

    private void expectLargeAndManyObjectsToBeKept(Place place) throws IOException {
        byte[] large = new byte[70 << 20];
        new Random(1).nextBytes(large);
        place.upload("other/large", Files.write(home.resolve("large"), large));
        place.download("other/large", home.resolve("again"));
        assertThat(Files.mismatch(home.resolve("large"), home.resolve("again"))).isEqualTo(-1);

        for (int number = 0; number < 1_010; number++) {
            place.write("many/" + number, new byte[1]);
        }
        assertThat(place.list("many")).hasSize(1_010);
        assertThatThrownBy(() -> place.read("absent")).isInstanceOf(NoSuchFileException.class);
    }

    /** These are refused before any client has been made. */
    private static void expectNothingToBeGuessed(Map<String, String> whole) {
        for (String name : List.of("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION")) {
            Map<String, String> lacking = new HashMap<>(whole);
            lacking.remove(name);
            assertThatThrownBy(() -> Place.named(PLACE, lacking)).hasMessageContaining("needs " + name);
        }
        Map<String, String> noScheme = new HashMap<>(whole);
        noScheme.compute("AWS_ENDPOINT_URL", (name, url) -> url.substring("http://".length()));
        assertThatThrownBy(() -> Place.named(PLACE, noScheme)).hasMessageContaining("must look like https://HOST");
    }

    private String run(Map<String, String> environment, String command, int expectedStatus) throws IOException {
        int status = launch(environment, command).onExit().join().exitValue();
        String log = Files.readString(home.resolve("log"));
        assertThat(status).as(log).isEqualTo(expectedStatus);
        return log;
    }
}
