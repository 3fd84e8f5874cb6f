package meridian.platform;

import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * A node's HTTP port: {@code /status}, {@code /metrics}, {@code /health}, {@code /ready} and its actions. Everything
 * registered here is called on the port's own threads. Registering a name again replaces the earlier one.
 */
public interface Admin {
    /** In {@code /status} under its snake_case name, and in {@code /metrics} with the prefix {@code meridian_}. */
    void gauge(String name, String help, LongSupplier value);

    /** Like a gauge, for a value that only grows. */
    void counter(String name, String help, LongSupplier value);

    /** In {@code /status} only: anything that can be written as JSON. */
    void fact(String name, Supplier<?> value);

    /** The node is ready when no condition gives a reason why not. */
    void readiness(String name, Supplier<Optional<String>> whyNot);

    /** {@code GET /view/NAME?key=value}, for operators only. It must change nothing, and cost little however often it is asked. */
    void view(String name, Action view);

    /** {@code POST /admin/NAME?key=value}, for authenticated operators. */
    void action(String name, Action action);

    /** {@code POST /fault/NAME?key=value}. Absent unless the node was started with fault injection. */
    void fault(String name, Action action);

    /**
     * Puts a line on the operators' timeline and in the log: an election, a fence, a snapshot, a switch.
     *
     * @param sequence 0 stands for the number that the node has reached
     */
    void event(String kind, long sequence, String detail);

    @FunctionalInterface
    interface Action {
        /** The parameter that stands for the header {@code Meridian-Password}. Unlike the others it is never recorded. */
        String PASSWORD = "password";

        /** May block. The result goes back as JSON, and an exception's message as the error. */
        Object perform(Map<String, String> parameters) throws Exception;
    }
}
