package meridian.stream.net;

/** What a server's word is worth. Asked on the server's thread. */
public interface Standing {
    /** That of a relay, which has no vote. */
    Standing NONE = new Standing() {
        @Override
        public int members() {
            return 0;
        }

        @Override
        public boolean leads() {
            return false;
        }
    };

    /** How many sequencers vote at present, or 0 if this node is not one of them. */
    int members();

    boolean leads();
}
