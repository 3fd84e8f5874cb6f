package meridian.harness.load;

import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import meridian.harness.load.ControlLink.Command;
import meridian.operator.Subcommand;
import meridian.platform.Daemons;
import meridian.platform.net.NettyNetwork;
import meridian.platform.net.Network;
import meridian.reference.record.Recorder;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** One process of the load generator. It ends when its benchmark does, however that ends. */
@CommandLine.Command(
        name = "load",
        description = "Run one load process for a 'bench --load-port' that waits on another machine.")
public final class LoadProcess implements Subcommand {

    @Parameters(index = "0", description = "The benchmark's machine.")
    private String host;

    @Parameters(index = "1", description = "The benchmark's --load-port.")
    private int port;

    @Option(names = "--threads", defaultValue = "1", description = "How many of the shares to take. Default: 1.")
    private int threads;

    // Keeps the load's own cold code from being counted as the venue's lateness. Cold code made a replica five times
    // slower, and a desk eleven; the gain for the load was not measured. It is off because it takes seconds that a
    // light run does not win back. Turn it on above about 10,000 requests a second, as the benchmark does
    // (journal/064).
    @Option(names = "--warm-up", description = "First rehearse for a few seconds on a scratch venue. For high rates.")
    private boolean warmUp;

    @Option(names = "--tls", description = "Rehearse with TLS, for a benchmark that has it.")
    private boolean tls;

    @Option(
            names = "--wait",
            paramLabel = "SECONDS",
            description = "Wait this long for the benchmark to listen. Default: 0.")
    private int waitSeconds;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new LoadProcess()).execute(arguments));
    }

    @Override
    public Integer call() throws Exception {
        ExecutorService pool = Executors.newCachedThreadPool(body -> NettyNetwork.newPollingThread("load", body));
        if (warmUp) {
            rehearse(pool);
        }
        CompletionService<Void> shares = new ExecutorCompletionService<>(pool);
        for (int thread = 0; thread < threads; thread++) {
            shares.submit(this::takeShare);
        }
        for (int thread = 0; thread < threads; thread++) {
            shares.take().get();
        }
        pool.shutdown();
        return 0;
    }

    private void rehearse(ExecutorService pool) throws InterruptedException {
        try {
            pool.submit(() -> LoadWarmUp.perform(tls)).get();
        } catch (ExecutionException e) {
            LoggerFactory.getLogger(LoadProcess.class).warn("could not warm up", e.getCause());
        }
        System.gc(); // Or the scratch venue would be collected in the middle of the run.
    }

    private Socket connect() throws IOException, InterruptedException {
        for (int waited = 0; ; waited++) {
            try {
                return new Socket(host, port);
            } catch (ConnectException notListening) {
                if (waited >= waitSeconds) {
                    throw notListening;
                }
                Thread.sleep(1_000);
            }
        }
    }

    private Void takeShare() throws IOException, InterruptedException {
        try (ControlLink control = new ControlLink(connect())) {
            Assignment assignment = control.receive(Assignment.class, Duration.ZERO);
            boolean remote = assignment.recording() == null;
            Path recording = remote ? Files.createTempFile("meridian-", ".recording") : Path.of(assignment.recording());
            if (remote) {
                recording.toFile().deleteOnExit();
            }
            control.send(run(assignment, recording, control));
            if (remote) {
                control.sendFile(recording);
            }
            return null;
        }
    }

    private Measurements run(Assignment assignment, Path recording, ControlLink control) throws IOException {
        try (Network network = new NettyNetwork(assignment.tls());
                Recorder recorder = new Recorder(recording)) {
            Load load = switch (assignment.part()) {
                case TRADERS -> new Traders(assignment, network, recorder);
                case SUBSCRIBERS -> new Subscribers(assignment, network, recorder);
                case PROTOCOLS -> new ProtocolTraders(assignment, network, recording);
                case AUDIENCE -> new Audience(assignment, network, recorder);
            };
            Queue<Command> commands = new ConcurrentLinkedQueue<>();
            new Daemons("control")
                    .newThread(() -> listen(control, commands, network))
                    .start();
            return load.measurements(obey(load, commands, network, control).faults());
        }
    }

    /** Returns the command to finish. */
    private Command obey(Load load, Queue<Command> commands, Network network, ControlLink control) throws IOException {
        Command current = null;
        while (true) {
            if (current == null && (current = commands.poll()) != null) {
                if (current.step() == Step.FINISH) {
                    return current;
                }
                if (current.step() == Step.WATCH) {
                    System.gc(); // The sessions are all there. Moving them out of the young space later would be a
                    // pause.
                }
                load.begin(current.step(), current.argument());
            }
            network.poll(load.doWork(RunClock.now()));
            if (current != null && load.hasFinishedStep(RunClock.now())) {
                control.send(current.step());
                current = null;
            }
        }
    }

    private void listen(ControlLink control, Queue<Command> commands, Network network) {
        try {
            Command command;
            do {
                command = control.receive(Command.class, Duration.ZERO);
                commands.add(command);
                network.wakeUp();
            } while (command.step() != Step.FINISH);
        } catch (IOException benchmarkIsGone) {
            System.exit(1);
        }
    }
}
