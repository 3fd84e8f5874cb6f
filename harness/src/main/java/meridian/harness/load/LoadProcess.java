package meridian.harness.load;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import meridian.harness.load.ControlLink.Command;
import meridian.operator.Subcommand;
import meridian.platform.net.NettyNetwork;
import meridian.platform.net.Network;
import meridian.reference.record.Recorder;
import picocli.CommandLine;
import picocli.CommandLine.Parameters;

/** One process of the load generator. It ends when its benchmark does, however that ends. */
@CommandLine.Command(
        name = "load",
        description = "Run one load process for a 'bench --load-port' that waits on another machine.")
public final class LoadProcess implements Subcommand {
    private final Queue<Command> commands = new ConcurrentLinkedQueue<>();

    @Parameters(index = "0", description = "The benchmark's machine.")
    private String host;

    @Parameters(index = "1", description = "The benchmark's --load-port.")
    private int port;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new LoadProcess()).execute(arguments));
    }

    @Override
    public Integer call() throws Exception {
        try (ControlLink control = new ControlLink(new Socket(host, port))) {
            Assignment assignment = control.receive(Assignment.class, Duration.ZERO);
            boolean remote = assignment.recording() == null;
            Path recording = remote ? Files.createTempFile("meridian-", ".recording") : Path.of(assignment.recording());
            if (remote) {
                recording.toFile().deleteOnExit();
            }
            FutureTask<Measurements> load = new FutureTask<>(() -> run(assignment, recording, control));
            NettyNetwork.newPollingThread("load", load).start();
            control.send(load.get());
            if (remote) {
                control.sendFile(recording);
            }
            return 0;
        }
    }

    private Measurements run(Assignment assignment, Path recording, ControlLink control) throws IOException {
        try (Network network = new NettyNetwork(assignment.tls());
                Recorder recorder = new Recorder(recording)) {
            Load load = assignment.share() == null
                    ? new Subscribers(assignment, network, recorder)
                    : new Traders(assignment, network, recorder);
            Thread listener = new Thread(() -> listen(control, network), "control");
            listener.setDaemon(true);
            listener.start();
            obey(load, network, control);
            return load.measurements();
        }
    }

    private void obey(Load load, Network network, ControlLink control) throws IOException {
        Command current = null;
        while (true) {
            if (current == null && (current = commands.poll()) != null) {
                if (current.step() == Step.FINISH) {
                    return;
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

    private void listen(ControlLink control, Network network) {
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
