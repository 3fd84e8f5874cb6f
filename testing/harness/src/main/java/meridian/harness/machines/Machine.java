package meridian.harness.machines;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import meridian.operator.OperatorException;
import meridian.platform.Daemons;

/** One connection by ssh, over which a machine gets the {@link Bundle} and runs it. When that ends, so do its processes and files. */
final class Machine {
    private static final int PATIENCE_SECONDS = 60;

    private final String host;
    private final Path log;
    private final Process ssh;
    private final BlockingQueue<String> answers = new LinkedBlockingQueue<>();
    private final CompletableFuture<Void> ended;
    private volatile String lastWords = "";

    Machine(MachineList list, String host, long archiveBytes, Path logs) throws IOException {
        this.host = host;
        log = logs.resolve(host + ".log");
        String remote =
                "run=$(mktemp -d -p %s meridian-bench-XXXXXX) && { head -c %d | tar -x -C \"$run\" && \"$run/start\" %s; rm -rf \"$run\"; }"
                        .formatted(quoted(list.directory()), archiveBytes, quoted(host));
        ssh = new ProcessBuilder("sh", "-c", "exec " + list.ssh() + " \"$@\"", "ssh", host, remote)
                .redirectErrorStream(true)
                .start();
        ended = CompletableFuture.runAsync(
                this::listen, task -> new Daemons(host).newThread(task).start());
    }

    private static String quoted(String word) {
        return "'" + word.replace("'", "'\\''") + "'";
    }

    private void listen() {
        try (BufferedReader lines = ssh.inputReader(UTF_8);
                Writer file = Files.newBufferedWriter(log)) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                if (line.equals("=done") || line.equals("=failed")) {
                    answers.add(line);
                } else {
                    lastWords = line;
                    file.write(line + "\n");
                    file.flush();
                }
            }
        } catch (IOException e) {
            lastWords = e.toString();
        }
    }

    void send(Path archive) {
        try {
            Files.copy(archive, ssh.getOutputStream());
            ssh.getOutputStream().flush();
        } catch (IOException e) {
            throw lost();
        }
    }

    void requireConnected() {
        if (ended.isDone()) {
            throw lost();
        }
    }

    private OperatorException lost() {
        ended.join();
        return new OperatorException("the connection to " + host + " has ended: " + lastWords + " (" + log + ")");
    }

    /** Returns once it is done. */
    synchronized void order(String verb, String node) {
        try {
            OutputStream input = ssh.getOutputStream();
            input.write((verb + " " + node + "\n").getBytes(UTF_8));
            input.flush();
            if (!"=done".equals(answers.poll(PATIENCE_SECONDS, TimeUnit.SECONDS))) {
                throw new OperatorException(host + " could not " + verb + " " + node + "; see " + log);
            }
        } catch (IOException e) {
            throw lost();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new OperatorException("interrupted", e);
        }
    }

    void dismiss() throws IOException {
        ssh.getOutputStream().close();
    }

    void awaitEnd() {
        ssh.onExit()
                .completeOnTimeout(ssh, PATIENCE_SECONDS, TimeUnit.SECONDS)
                .join()
                .destroy();
    }
}
