package meridian.platform.net;

/** How a link's bytes are cut into frames, and whom it trusts. */
public enum Wire {
    /** Between nodes: a little-endian 32-bit length, then up to 16 MiB. Mutual TLS when the cluster has keys. */
    PEER,
    /** To clients: SoupBinTCP's big-endian 16-bit length, then type and payload, of which a client may send 2 kB. TLS when the cluster has keys. */
    SOUP,
    /** To clients: no framing, bytes as they arrive. TLS when the cluster has keys. */
    RAW
}
