package meridian.stream.ingress;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static meridian.stream.ingress.StrandedTest.stub;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import meridian.platform.Clock;
import meridian.platform.ClusterConfig;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.LinkMessages;
import meridian.platform.net.Network;
import meridian.protocol.links.IntakeStatusEncoder;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In stepped time, a front end at east watches west, whose third sequencer leads and is the last to answer. */
class SiteWatchTest {
    private static final int ROUND_TRIP_MILLIS = 80;

    private enum West {
        ANSWERS,
        FROZEN,
        /** Half of all attempts to connect are lost, and open links stall for 1.5 s in every two. */
        LOSSY,
        CUT_OFF
    }

    private final List<Runnable> eachMillisecond = new ArrayList<>();
    private West west = West.ANSWERS;
    private long nowMillis;
    private final Random losses = new Random(1);
    private boolean leaderHeard;
    private SiteWatch watch;

    @BeforeEach
    void start(@TempDir Path directory) {
        List<NodeConfig> nodes = IntStream.rangeClosed(1, 4)
                .mapToObj(id -> new NodeConfig(
                        id,
                        "node-" + id,
                        Set.of(id == 4 ? NodeRole.ORDERS : NodeRole.SEQUENCER),
                        "127.0.0.1",
                        "127.0.0.1",
                        "127.0.0.1",
                        9_000 + 10 * id,
                        directory,
                        "",
                        id == 4 ? "east" : "west"))
                .toList();
        ClusterConfig cluster = new ClusterLayout(directory).build().withNodes(nodes);
        Clock clock = stub(Clock.class, (proxy, method, arguments) -> MILLISECONDS.toNanos(nowMillis));
        Node node = stub(Node.class, (proxy, method, arguments) -> switch (method.getName()) {
            case "cluster" -> cluster;
            case "config" -> nodes.get(3);
            case "clock" -> clock;
            default -> leaderHeard |= method.getName().equals("onLeaderHeard");
        });
        InetSocketAddress leader = nodes.get(2).serviceAddress();
        watch = new SiteWatch(
                node,
                stub(
                        Network.class,
                        (proxy, method, arguments) -> method.getName().equals("connect")
                                ? connect(leader.equals(arguments[0]), (LinkHandler) arguments[2])
                                : null));
    }

    @Test
    void nobodyWaitsWhileTheOtherSiteIsInTouch() {
        pass(3_000);

        assertThat(watch.admit()).isCompletedWithValue(true);
    }

    @ParameterizedTest
    @EnumSource(names = {"FROZEN", "CUT_OFF"})
    void aSilentSiteCostsANewcomerAFractionOfASecond(West silent) {
        west = silent;
        pass(3_000);

        for (int newcomer = 0; newcomer < 20; newcomer++) {
            CompletableFuture<Boolean> admitted = watch.admit();
            pass(310);
            assertThat(admitted).isCompletedWithValue(true);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3_000, 3_001, 3_050, 3_099, 3_777})
    void whenAPartitionEndsTheOtherSitesLeaderIsHeardBeforeAnyNewcomerIsServed(int cutMillis) {
        west = West.CUT_OFF;
        pass(cutMillis);
        west = West.ANSWERS;

        CompletableFuture<Boolean> servedUnawares = watch.admit().thenApply(admitted -> admitted && !leaderHeard);

        pass(1_000);
        assertThat(servedUnawares).isCompletedWithValue(false);
    }

    @ParameterizedTest
    @EnumSource(names = {"FROZEN", "LOSSY"})
    void nobodyWaitsForASiteThatIsWithinReachButHardlySpeaks(West troubled) {
        pass(3_000);
        west = troubled;
        for (int newcomer = 0; newcomer < 300; newcomer++) {
            pass(97);
            assertThat(watch.admit()).isCompletedWithValue(true);
        }
    }

    @Test
    void aSiteThatIsOutOfReachCostsLessThanTwoRoundTrips() {
        pass(3_000);
        west = West.CUT_OFF;
        for (int newcomer = 0; newcomer < 100; newcomer++) {
            CompletableFuture<Boolean> admitted = watch.admit();
            pass(2 * ROUND_TRIP_MILLIS - 10);
            assertThat(admitted).isCompletedWithValue(true);
        }
    }

    @Test
    void aLinkThatIsMendedWhileClientsKeepComingTurnsNoneAway() {
        pass(3_000);
        List<CompletableFuture<Boolean>> verdicts = new ArrayList<>();
        for (int newcomer = 0; newcomer < 500; newcomer++) {
            west = newcomer < 350 ? West.CUT_OFF : West.ANSWERS;
            verdicts.add(watch.admit());
            pass(10);
        }
        assertThat(verdicts.stream().filter(verdict -> !verdict.getNow(false)).count())
                .isZero();
    }

    @Test
    void aPauseOfTheWatchTurnsNobodyAway() {
        west = West.CUT_OFF;
        pass(3_000);
        CompletableFuture<Boolean> admitted = watch.admit();
        nowMillis += 600;
        pass(300);
        assertThat(admitted).isCompletedWithValue(true);
    }

    @ParameterizedTest
    @ValueSource(ints = {2_300, 3_001, 3_099, 40_000})
    void theLeaderIsAlsoHeardFirstOnceTheLinkHasBeenTimed(int cutMillis) {
        pass(3_000);
        leaderHeard = false;
        whenAPartitionEndsTheOtherSitesLeaderIsHeardBeforeAnyNewcomerIsServed(cutMillis);
    }

    private void pass(int millis) {
        for (long end = nowMillis + millis; nowMillis < end; nowMillis++) {
            List.copyOf(eachMillisecond).forEach(Runnable::run);
            watch.doWork(MILLISECONDS.toNanos(nowMillis));
        }
    }

    /** One that is lost is tried again by TCP after a second. */
    private Link connect(boolean leads, LinkHandler handler) {
        boolean lost = west == West.CUT_OFF || (west == West.LOSSY && losses.nextBoolean());
        AtomicLong opensAt = new AtomicLong(lost ? Long.MAX_VALUE : nowMillis + ROUND_TRIP_MILLIS);
        long triedAgainAt = nowMillis + 1_000;
        long speaksAfter = west == West.FROZEN ? Long.MAX_VALUE : (leads ? 4L : 2L) * ROUND_TRIP_MILLIS;
        CompletableFuture<Void> closed = new CompletableFuture<>();
        Link link = stub(Link.class, (proxy, method, arguments) -> switch (method.getName()) {
            case "isOpen" -> nowMillis >= opensAt.get();
            case "close" -> closed.complete(null);
            default -> InvocationHandler.invokeDefault(proxy, method, arguments);
        });
        UnsafeBuffer status = new UnsafeBuffer(new byte[64]);
        int length = new LinkMessages()
                .begin(new IntakeStatusEncoder(), status, 0)
                .reign(leads ? 1 : IngressFrames.NO_REIGN)
                .limit();
        eachMillisecond.add(new Runnable() {
            @Override
            public void run() {
                if (lost && nowMillis == triedAgainAt && west == West.ANSWERS) {
                    opensAt.set(nowMillis);
                }
                if (closed.isDone()) {
                    eachMillisecond.remove(this);
                    handler.onClose(link, "closed");
                } else if (nowMillis - opensAt.get() >= speaksAfter
                        && (west == West.ANSWERS || (west == West.LOSSY && nowMillis % 2_000 < 500))) {
                    handler.onFrame(link, status, 0, length);
                }
            }
        });
        return link;
    }
}
