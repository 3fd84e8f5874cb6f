package meridian.operator.warmup;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.function.Supplier;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordedMethod;
import jdk.jfr.consumer.RecordingStream;
import meridian.operator.Roles;
import meridian.platform.NodeRole;

/** Warms up as a witness does, plays a tape with ../lean/Turn.java, and prints each time that optimised code of the core is left. Arguments: the tape, and how many measured records. */
public final class Traps {
    @SuppressWarnings("unchecked")
    public static void main(String[] arguments) throws Exception {
        Set<NodeRole> roles = Set.of(NodeRole.MATCHING);
        System.out.println(WarmUp.run(roles, Roles.factories(roles), false, Duration.ofSeconds(60), soFar -> soFar.requests() > 400_000));
        Supplier<long[]> turn = (Supplier<long[]>) Class.forName("Turn").getConstructor(Path.class).newInstance(Path.of(arguments[0]));
        try (RecordingStream events = new RecordingStream()) {
            events.enable("jdk.Deoptimization");
            events.onEvent("jdk.Deoptimization", Traps::print);
            events.startAsync();
            boolean measuring = false;
            for (long[] total = turn.get(); total[4] == 0 && total[2] < Long.parseLong(arguments[1]); total = turn.get()) {
                if (total[2] > 0 && !measuring) {
                    measuring = true;
                    System.out.println("-- about here the measured phases begin");
                }
            }
            Thread.sleep(2_000);
        }
        System.exit(0);
    }

    private static void print(RecordedEvent event) {
        RecordedMethod method = event.getValue("method");
        if (method.getType().getName().startsWith("meridian") && "c2".equals(event.getString("compiler"))) {
            System.out.println(method.getType().getName() + "." + method.getName() + ":" + event.getInt("lineNumber") + " " + event.getString("reason"));
        }
    }
}
