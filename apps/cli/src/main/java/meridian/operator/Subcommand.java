package meridian.operator;

import java.util.concurrent.Callable;

/** A picocli command that another module adds to {@code meridian} through {@link java.util.ServiceLoader}. */
public interface Subcommand extends Callable<Integer> {}
