package meridian.sequencer.raft.engine;

/** Copies of the messages that the engine uses again. */
final class Messages {
    private Messages() {}

    static Append copy(Append append) {
        Append copy = new Append();
        copy.call = append.call;
        copy.callId = append.callId;
        copy.term = append.term;
        copy.previousTerm = append.previousTerm;
        copy.previousIndex = append.previousIndex;
        copy.previousStamp = append.previousStamp;
        copy.committedIndex = append.committedIndex;
        copy.entries = append.entries;
        return copy;
    }

    static Appended copy(Appended answer) {
        return copy(answer, new Appended());
    }

    static Appended copy(Appended answer, Appended copy) {
        copy.call = answer.call;
        copy.callId = answer.callId;
        copy.term = answer.term;
        copy.result = answer.result;
        copy.heartbeat = answer.heartbeat;
        copy.matchedIndex = answer.matchedIndex;
        copy.termBeforeNext = answer.termBeforeNext;
        copy.nextIndex = answer.nextIndex;
        return copy;
    }
}
