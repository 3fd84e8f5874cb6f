package meridian.sequencer.simulation;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;

/** Runs one scene of the engine's own test, for a planted bug that no seed can reach. It reports a failure as {@link Seeds} does. */
public final class OneScene {
    private OneScene() {}

    public static void main(String[] arguments) throws ReflectiveOperationException {
        Constructor<?> test =
                Class.forName("meridian.sequencer.raft.engine.RulesTest").getDeclaredConstructor();
        Method scene = test.getDeclaringClass().getDeclaredMethod(arguments[0]);
        test.setAccessible(true);
        scene.setAccessible(true);
        try {
            scene.invoke(test.newInstance());
        } catch (InvocationTargetException failed) {
            System.out.println("FAILED 1: the scene " + scene.getName() + " [none]");
        }
    }
}
