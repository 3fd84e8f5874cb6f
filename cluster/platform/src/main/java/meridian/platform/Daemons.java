package meridian.platform;

import java.util.concurrent.ThreadFactory;

/** Threads that do not keep their process alive. They are for tools and plumbing: a role has {@link Node}. */
public record Daemons(String name) implements ThreadFactory {
    @Override
    public Thread newThread(Runnable task) {
        Thread thread = new Thread(task, name);
        thread.setDaemon(true);
        return thread;
    }
}
