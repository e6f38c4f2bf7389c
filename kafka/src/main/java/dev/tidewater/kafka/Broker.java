package dev.tidewater.kafka;

/// A broker's address and the connections to it. Each purpose has its own, so none waits behind another's slow request.
final class Broker {
    private static final int CONTROL_CONNECTIONS = 8;

    final String host;
    final int port;
    final Addresses addresses;
    final Dialer dialer;
    final BurstWindow burst = new BurstWindow();
    final Pool produce;
    /// For the appenders that are kept apart.
    final Pool express;

    final Pool fetch;
    final Pool metadata;
    final Pool offsets;
    final Pool settings;
    /// For fences and producer ids.
    final Pool control;

    /// When the latest metadata request that it answered was sent.
    long metadataAskedNs;
    /// When the first since then was sent, or `Long.MAX_VALUE` if none was. `Long.MIN_VALUE` until it has answered one.
    long unansweredSinceNs = Long.MIN_VALUE;
    /// When its metadata was first wanted, whether or not it could be reached.
    long firstAskedNs = Long.MAX_VALUE;

    private long lostLeadershipNs;

    Broker(Network network, String host, int port, int produceConnections) {
        this.host = host;
        this.port = port;
        this.addresses = network.addresses(host, port);
        this.dialer = new Dialer(network.settings, network.time);
        this.produce = new Pool(network, this, produceConnections);
        this.express = new Pool(network, this, produceConnections);
        this.fetch = new Pool(network, this, Integer.MAX_VALUE);
        this.metadata = new Pool(network, this, 1);
        this.offsets = new Pool(network, this, 2);
        this.settings = new Pool(network, this, 1);
        this.control = new Pool(network, this, CONTROL_CONNECTIONS);
    }

    void onLostLeadership(long nowNs) {
        lostLeadershipNs = nowNs;
    }

    boolean lostLeadershipSince(long timeNs) {
        return lostLeadershipNs >= timeNs;
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
