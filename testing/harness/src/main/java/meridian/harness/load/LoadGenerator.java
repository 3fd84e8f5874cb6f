package meridian.harness.load;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import meridian.harness.protocols.Split;
import meridian.harness.traffic.Passwords;
import meridian.harness.traffic.Share;
import meridian.operator.OperatorException;
import meridian.operator.local.Distribution;
import meridian.operator.local.Jvm;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;

/** The load processes of a run, as its benchmark sees them: one for each share of the traders, of the subscribers and of the audience. */
public final class LoadGenerator implements AutoCloseable {
    /** A pause here would be reported as the venue's latency, so the young space holds a whole run's garbage (journal/085). */
    private static final List<String> JVM_FLAGS = List.of(
            "-XX:+UseParallelGC",
            "-XX:ParallelGCThreads=3",
            "-XX:+UseTransparentHugePages",
            // Adaptive sizing would fit the generations to the load; that gain was not measured, and no journal entry
            // weighs it. It is off so that they keep their sizes through a run. Turn it on only to find better sizes.
            "-XX:-UseAdaptiveSizePolicy",
            "-XX:MaxTenuringThreshold=0",
            "-XX:+AlwaysPreTouch",
            "-XX:CICompilerCount=3",
            "-XX:+UseCompressedOops",
            "-XX:+UseCondCardMark",
            "-Xmn384m",
            "-XX:SurvivorRatio=30",
            "-Xms640m",
            "-XX:MaxRAMPercentage=25");

    private static final Duration ARRIVAL_PATIENCE = Duration.ofMinutes(5);
    private static final Duration RESULT_PATIENCE = Duration.ofMinutes(2);

    private final Path evidence;
    private final int schedules;
    private final int remotePort;
    private final List<Process> processes = new ArrayList<>();
    private final List<ControlLink> links = new ArrayList<>();
    private final ServerSocket door;
    private final List<Job> jobs = new ArrayList<>();

    private record Job(Assignment.Part part, Share share) {}

    /** @param remotePort where processes started by hand on other machines report; 0 to start them here */
    public LoadGenerator(
            int schedules,
            int shares,
            int subscriberShares,
            int audienceShares,
            int protocolShares,
            int sharesPerProcess,
            int remotePort,
            List<String> jvmFlags,
            boolean warmUp,
            boolean tls,
            Path evidence,
            Path logs)
            throws IOException {
        addJobs(Assignment.Part.TRADERS, shares);
        addJobs(Assignment.Part.SUBSCRIBERS, subscriberShares);
        addJobs(Assignment.Part.AUDIENCE, audienceShares);
        addJobs(Assignment.Part.PROTOCOLS, protocolShares);
        this.schedules = schedules;
        this.remotePort = remotePort;
        this.evidence = evidence;
        door = new ServerSocket(remotePort, jobs.size(), remotePort == 0 ? InetAddress.getLoopbackAddress() : null);
        door.setSoTimeout((int) ARRIVAL_PATIENCE.toMillis());

        for (int left = jobs.size(); left > 0 && remotePort == 0; left -= sharesPerProcess) {
            List<String> arguments = List.of(
                    door.getInetAddress().getHostAddress(),
                    Integer.toString(door.getLocalPort()),
                    "--threads=" + Math.min(left, sharesPerProcess),
                    "--warm-up=" + warmUp,
                    "--tls=" + tls);
            processes.add(process(jvmFlags, LoadProcess.class, arguments)
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(
                            logs.resolve("load.log").toFile()))
                    .start());
        }
    }

    static ProcessBuilder process(List<String> moreFlags, Class<?> mainClass, List<String> arguments) {
        List<String> flags = jvmFlags(moreFlags);
        flags.add(RunClock.jvmFlag());
        return Jvm.process(Distribution.current(), flags, mainClass, arguments);
    }

    public static List<String> jvmFlags(List<String> more) {
        List<String> flags = new ArrayList<>(JVM_FLAGS);
        flags.addAll(Jvm.options("sockets"));
        flags.addAll(more);
        return flags;
    }

    private void addJobs(Assignment.Part part, int shares) {
        IntStream.range(0, shares).forEach(index -> jobs.add(new Job(part, new Share(index, shares))));
    }

    public void assign(Split split, Passwords passwords, ClusterConfig cluster, List<InetSocketAddress> webServers)
            throws IOException {
        Map<NodeRole, List<Assignment.Address>> services = new EnumMap<>(NodeRole.class);
        for (NodeRole role : NodeRole.values()) {
            if (role.isServed()) {
                services.put(role, addresses(cluster.serviceAddresses(role)));
            }
        }
        String certificate = cluster.keys().isEmpty()
                ? null
                : Files.readString(cluster.keys().get().nodeAuthority().certificate());
        admit();
        for (int number = 0; number < jobs.size(); number++) {
            Job job = jobs.get(number);
            String recording = remotePort == 0 ? recording(number).toString() : null;
            links.get(number)
                    .send(new Assignment(
                            job.part() == Assignment.Part.PROTOCOLS ? split.whole : split.binary,
                            passwords,
                            services,
                            addresses(webServers),
                            job.part(),
                            job.share(),
                            schedules,
                            recording,
                            certificate));
        }
        door.close();
    }

    private static List<Assignment.Address> addresses(List<InetSocketAddress> servers) {
        return servers.stream()
                .map(address -> new Assignment.Address(address.getHostString(), address.getPort()))
                .toList();
    }

    /** Every machine's first connection comes before any second, so that each part of the load is spread over the machines. */
    private void admit() throws IOException {
        Map<InetAddress, Integer> arrivals = new HashMap<>();
        Map<ControlLink, Integer> turns = new HashMap<>();
        while (links.size() < jobs.size()) {
            Socket socket = door.accept();
            ControlLink link = new ControlLink(socket);
            links.add(link);
            turns.put(link, arrivals.merge(socket.getInetAddress(), 1, Integer::sum));
        }
        links.sort(Comparator.comparing(turns::get));
    }

    public List<ProcessHandle> processes() {
        return processes.stream().map(Process::toHandle).toList();
    }

    /** Returns once every process has finished the step. */
    public void perform(Step step, long argument, Duration patience) {
        try {
            tellAll(new ControlLink.Command(step, argument, FaultWindows.NONE));
            for (ControlLink link : links) {
                link.receive(Step.class, patience);
            }
        } catch (IOException e) {
            throw new OperatorException("a load process did not finish " + step + ": " + e, e);
        }
    }

    public Measurements finish(FaultWindows faults) throws IOException {
        tellAll(new ControlLink.Command(Step.FINISH, 0, faults));
        Measurements total = new Measurements();
        for (int number = 0; number < links.size(); number++) {
            total.add(links.get(number).receive(Measurements.class, RESULT_PATIENCE));
            if (remotePort != 0) {
                links.get(number).receiveFile(recording(number));
            }
        }
        return total;
    }

    /** Complete after {@link #finish}. */
    public List<Path> recordings() {
        return IntStream.range(0, jobs.size()).mapToObj(this::recording).toList();
    }

    private Path recording(int number) {
        return evidence.resolve("load-" + number + ".recording");
    }

    private void tellAll(ControlLink.Command command) throws IOException {
        for (ControlLink link : links) {
            link.send(command);
        }
    }

    @Override
    public void close() throws IOException {
        processes.forEach(Process::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
        door.close();
        for (ControlLink link : links) {
            link.close();
        }
    }
}
