package dev.tidewater.tools.chaos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import org.junit.jupiter.api.Test;

class ProxyTest {
    @Test
    void aOneWayCutHoldsBytesAndTheEndBackUntilItHeals() throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (ServerSocket listener = new ServerSocket(0, 1, loopback);
                Proxy proxy = new Proxy(0, new InetSocketAddress(loopback, listener.getLocalPort()));
                Socket client = new Socket(loopback, proxy.port());
                Socket server = listener.accept()) {
            proxy.set(Proxy.Cut.REQUESTS);
            client.getOutputStream().write(1);
            client.shutdownOutput();
            server.getOutputStream().write(2);
            assertThat(client.getInputStream().read()).isEqualTo(2);
            server.setSoTimeout(200);
            assertThatThrownBy(server.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);

            proxy.set(Proxy.Cut.NONE);
            server.setSoTimeout(60_000);
            assertThat(server.getInputStream().readAllBytes()).containsExactly(1);
        }
    }
}
