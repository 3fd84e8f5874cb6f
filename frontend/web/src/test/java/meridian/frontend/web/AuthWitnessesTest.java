package meridian.frontend.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import meridian.client.keys.ApiKey;
import org.junit.jupiter.api.Test;

/** Two servers and two ports. */
class AuthWitnessesTest {
    private static final ApiKey KEY = ApiKey.random(1);

    private static final class Port implements AuthWitnesses.Port {
        final Map<Long, Long> firstUsers = new HashMap<>();
        final Queue<Runnable> unread = new ArrayDeque<>();

        @Override
        public CompletableFuture<Boolean> wasUsedByAnother(long token, long user, int share, long patienceNanos) {
            CompletableFuture<Boolean> answer = new CompletableFuture<>();
            unread.add(() -> answer.complete(firstUsers.computeIfAbsent(token, first -> user) != user));
            return answer;
        }

        void answer() {
            while (!unread.isEmpty()) {
                unread.remove().run();
            }
        }
    }

    private final Port quick = new Port();
    private final Port slow = new Port();
    private final List<Runnable> timers = new ArrayList<>();
    private final AuthWitnesses here = new AuthWitnesses(List.of(quick, slow), timers::add);
    private final AuthWitnesses there = new AuthWitnesses(List.of(quick, slow), timers::add);

    @Test
    void onePortThatRemembersTheOriginalIsEnough() {
        here.ask(KEY, "signed", "home");
        bothAnswer();
        quick.firstUsers.clear();

        AuthWitnesses.Verdict copy = there.ask(KEY, "signed", "elsewhere");
        quick.answer();
        assertThat(copy.prompt()).isNotDone();
        slow.answer();

        assertThat(copy.prompt()).isCompletedExceptionally();
    }

    @Test
    void theOwnerMayUseAnAuthAtEveryServer() {
        here.ask(KEY, "signed", "home");
        AuthWitnesses.Verdict again = there.ask(KEY, "signed", "home");
        bothAnswer();

        assertThat(again.prompt()).isCompleted();
        assertThat(again.whole()).isCompleted();
    }

    @Test
    void aSilentPortIsWaitedForOnceAndAgainWhenItHasBeenPrompt() {
        AuthWitnesses.Verdict first = here.ask(KEY, "first", "home");
        quick.answer();
        assertThat(first.prompt()).isNotDone();
        timers.forEach(Runnable::run);
        assertThat(first.prompt()).isCompleted();

        AuthWitnesses.Verdict second = here.ask(KEY, "second", "home");
        quick.answer();
        assertThat(second.prompt()).isCompleted();
        slow.answer();

        AuthWitnesses.Verdict third = here.ask(KEY, "third", "home");
        quick.answer();
        assertThat(third.prompt()).isNotDone();
    }

    @Test
    void anObjectionThatComesLateStillCounts() {
        here.ask(KEY, "signed", "home");
        bothAnswer();

        AuthWitnesses.Verdict copy = there.ask(KEY, "signed", "elsewhere");
        timers.forEach(Runnable::run);
        slow.answer();

        assertThat(copy.prompt()).isCompleted();
        assertThat(copy.whole()).isCompletedExceptionally();
    }

    private void bothAnswer() {
        quick.answer();
        slow.answer();
    }
}
