package meridian.sequencer.raft.engine;

import meridian.sequencer.rejoin.Position;

/** Answers candidates. A member votes whether or not its own log counts it as a voter, because that log may be behind. */
final class Voter {
    private final RaftState state;
    private final LeaderContact contact;
    private final Election election;

    /** A vote that is given once it has been saved, or null. */
    private Vote owed;

    private long owedLink;

    Voter(RaftState state, LeaderContact contact, Election election) {
        this.election = election;
        this.state = state;
        this.contact = contact;
    }

    void onVoteWanted(int candidate, long link, VoteWanted request) {
        long votingTerm = request.binding() ? request.term() : request.term() + 1;
        if (!state.guard.mayVote(votingTerm, request.last())) {
            state.outbox.vote(link, new Vote(request.call(), false, state.guard.floorTerm(), Position.NONE));
        } else if (!request.binding()) {
            onPreVote(candidate, link, request);
        } else if (isFit(candidate, request.last()) && isOpenTo(candidate, request.term())) {
            grant(candidate, link, request);
        } else {
            if (request.term() > state.term() && state.quorum().isVoter(candidate)) {
                state.follow(request.term(), Raft.NOBODY);
            }
            state.outbox.vote(link, answer(request, false));
        }
    }

    private void onPreVote(int candidate, long link, VoteWanted request) {
        boolean willing = !contact.countsOnAnotherThan(link) && isFit(candidate, request.last());
        state.outbox.vote(link, answer(request, willing));
        if (willing
                && request.term() >= state.term()
                && (candidate < state.self || state.log.last().isBefore(request.last()))) {
            election.giveWay();
        }
    }

    /**
     * A candidate that this member does not know as a voter needs the longer log, which may hold the entry that admits it. One that
     * was removed has the shorter log, and disturbs nobody.
     */
    private boolean isFit(int candidate, Position candidateLast) {
        int comparison = candidateLast.compareTo(state.log.last());
        return state.quorum().isVoter(candidate) ? comparison >= 0 : comparison > 0;
    }

    private boolean isOpenTo(int candidate, long term) {
        return state.quorum().isVoter(candidate)
                ? state.isFreeToVote(term, candidate)
                : term > state.term() && !state.leads();
    }

    private void grant(int candidate, long link, VoteWanted request) {
        state.save(request.term(), candidate);
        state.follow(request.term(), Raft.NOBODY);
        contact.onSign(link);
        owed = answer(request, true);
        owedLink = link;
        review();
    }

    void review() {
        if (owed != null && state.isVoteSaved()) {
            if (owed.term() == state.term()) {
                state.outbox.vote(owedLink, owed);
            }
            owed = null;
        }
    }

    private Vote answer(VoteWanted request, boolean granted) {
        return new Vote(request.call(), granted, state.term(), state.guard.declaredEnd(state.log.last()));
    }
}
