package meridian.reference.model;

import static meridian.reference.model.Numbers.SECOND;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import meridian.protocol.sbe.SessionKind;

/** Section 7's last words on one instrument, and the count of how long a feed has spoken alone. */
final class LastWords {
    record Word(Session sender, long value, long observedNanos, long arrivedNanos) {}

    private final Venue venue;
    /** The latest first. */
    private final List<Word> words = new ArrayList<>();

    private final Set<Session> discredited = new HashSet<>();
    private long countNanos;
    private long paceNanos;
    private int standstills;
    private boolean stoodStill;

    LastWords(Venue venue) {
        this.venue = venue;
    }

    void onSequenceStoodStill() {
        stoodStill = true;
    }

    void discredit(Predicate<Word> which) {
        words.stream().filter(which).forEach(word -> discredited.add(word.sender));
    }

    void add(Word word) {
        count(word.sender);
        stoodStill = false;
        discredited.remove(word.sender);
        words.removeIf(earlier -> earlier.sender == word.sender);
        words.add(0, word);
        words.subList(Math.min(3, words.size()), words.size()).clear();
    }

    void forget(Session feed) {
        if (words.removeIf(word -> word.sender == feed)) {
            venue.count(Case.WORD_FORGOTTEN);
            countNanos = 0;
            if (words.size() == 2) {
                giveTheThirdPlaceAway();
            }
        }
    }

    private void giveTheThirdPlaceAway() {
        venue.sessions.values().stream()
                .filter(session -> session.kind == SessionKind.PriceFeed && !session.disabled)
                .filter(session -> words.stream().noneMatch(word -> word.sender == session))
                .min(Comparator.comparingInt(session -> session.id))
                .ifPresent(session -> {
                    words.add(new Word(session, 0, 0, 0));
                    discredited.add(session);
                });
    }

    boolean hasTwoBesides(Session feed) {
        return others(feed).size() == 2;
    }

    boolean isAlone(Session feed) {
        return others(feed).isEmpty() || countNanos > waitNanos(feed);
    }

    List<Word> opinions(Session feed, Instrument instrument) {
        List<Word> opinions = new ArrayList<>();
        for (Word word : others(feed)) {
            boolean recent = age(word) <= waitNanos(feed);
            boolean isNews = word == others(feed).get(0) && word.observedNanos > instrument.indexObservedNanos;
            if (!discredited.contains(word.sender) && (recent || isNews)) {
                venue.countIf(!recent, Case.OPINION_NEWER_THAN_INDEX);
                opinions.add(word);
            } else {
                venue.count(Case.SECOND_OPINION_TOO_OLD);
            }
        }
        return opinions;
    }

    private void count(Session feed) {
        long pause = words.isEmpty() ? Long.MAX_VALUE : age(words.get(0));
        if (words.isEmpty() || words.get(0).sender != feed) {
            countNanos = pause <= SECOND ? pause : 0;
            standstills = 0;
            paceNanos = words.stream()
                    .filter(word -> word.sender == feed)
                    .mapToLong(this::age)
                    .reduce(3 * SECOND, Math::min);
        } else if (countNanos > waitNanos(feed)) {
            venue.countIf(others(feed).size() == 1, Case.FEED_OUTLIVES_OTHERS);
        } else if (stoodStill) {
            standstills++;
            venue.count(standstills <= 3 ? Case.WAIT_AGAIN_AFTER_STANDSTILL : Case.WAIT_GOES_ON_AFTER_STANDSTILL);
            countNanos = standstills <= 3 ? 0 : countNanos + SECOND;
        } else if (pause > paceNanos + SECOND) {
            venue.count(Case.WAIT_AGAIN_AFTER_PAUSE);
            countNanos = 0;
            paceNanos = Math.max(pause, 3 * SECOND);
        } else {
            countNanos += Math.min(pause, 3 * SECOND);
        }
    }

    private List<Word> others(Session feed) {
        return words.stream().filter(word -> word.sender != feed).limit(2).toList();
    }

    private long waitNanos(Session feed) {
        return others(feed).size() * 3 * SECOND;
    }

    private long age(Word word) {
        return venue.nowNanos - word.arrivedNanos;
    }
}
