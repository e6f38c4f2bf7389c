import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// `DelayedStore` spread over machines, with one copy of each file: `SpreadStore.java DIR PORT LANES SELF KEEPER HOST...`.
/// It listens on every address, has no login and syncs nothing. Each server passes on the requests for others' files.
///
/// A file's place follows from its name, so no server is asked about every file. The lanes lie end to end on the hosts,
/// as they first do on the workers, and the Nth shard of a seed lies on the Nth host. KEEPER has all other folders,
/// and lists only those. See `journal/terabytes-on-many-machines.md`.
public class SpreadStore {
    static final Pattern LANE = Pattern.compile("/lane-(\\d+)-(\\d+)/");
    static final Pattern SEED = Pattern.compile("/w-2-s(\\d+)[-.]");
    /// Marks a request that has been passed on.
    static final String PLACED = "x-placed";

    static final Map<String, Deque<Link>> idle = new ConcurrentHashMap<>();
    static int port;
    static int lanes;
    static String self;
    static String keeper;
    static List<String> hosts;

    record Link(SocketChannel socket, ByteBuffer in) {}

    interface Exchange {
        void over(Link link) throws IOException;
    }

    public static void main(String[] args) throws IOException {
        port = Integer.parseInt(args[1]);
        lanes = Integer.parseInt(args[2]);
        self = args[3];
        keeper = args[4];
        hosts = List.of(args).subList(5, args.length);
        DelayedStore.serve(Path.of(args[0]), new InetSocketAddress(port), SpreadStore::answer);
    }

    static void answer(DelayedStore.Request request, SocketChannel socket, ByteBuffer in) throws IOException, InterruptedException {
        long length = DelayedStore.length(request.headers());
        if (request.headers().containsKey(PLACED)) {
            DelayedStore.answer(request, socket, in);
        } else if (request.method().equals("POST")) {
            // The keys of one deletion share a folder.
            String keys = DelayedStore.text(socket, in, length);
            DelayedStore.reply(socket, 200, askAll(hostsOf(keys), request, keys).lines().findFirst().orElseThrow());
        } else if (request.query().containsKey("list-type")) {
            String lists = askAll(hostsOf("/" + request.query().getOrDefault("prefix", "")), request, "");
            DelayedStore.reply(socket, 200, lists.replace(DelayedStore.LIST_END + "\n" + DelayedStore.LIST_START, ""));
        } else if (hostOf(request.path()) instanceof String host && !host.equals(self)) {
            ask(host, request, link -> {
                copy(socket, in, link.socket, length);
                int code = Integer.parseInt(DelayedStore.line(link.socket, link.in).split(" ")[1]);
                long answered = DelayedStore.length(DelayedStore.readHeaders(link.socket, link.in));
                DelayedStore.head(socket, code, answered);
                copy(link.socket, link.in, socket, answered);
            });
        } else {
            DelayedStore.answer(request, socket, in);
        }
    }

    /// A later stage has few lanes, which are kept apart.
    static List<String> hostsOf(String key) {
        Matcher lane = LANE.matcher(key);
        if (!lane.find()) {
            return List.of(keeper);
        }
        int stage = Integer.parseInt(lane.group(1));
        int index = (Integer.parseInt(lane.group(2)) * (stage == 0 ? 1 : 7) + stage) % lanes;
        return hosts.subList(index * hosts.size() / lanes, Math.ceilDiv((index + 1) * hosts.size(), lanes));
    }

    static String hostOf(String path) {
        List<String> holders = hostsOf(path);
        Matcher seed = SEED.matcher(path);
        String seeder = seed.find() ? hosts.get((Integer.parseInt(seed.group(1)) - 1) % hosts.size()) : "";
        return holders.contains(seeder) ? seeder : holders.get(Math.floorMod(path.hashCode(), holders.size()));
    }

    /// Their answers, one to a line.
    static String askAll(List<String> holders, DelayedStore.Request request, String body) throws IOException {
        StringBuilder answers = new StringBuilder();
        for (String host : holders) {
            ask(host, request, link -> {
                link.socket.write(US_ASCII.encode(body));
                DelayedStore.line(link.socket, link.in);
                long length = DelayedStore.length(DelayedStore.readHeaders(link.socket, link.in));
                answers.append(DelayedStore.text(link.socket, link.in, length)).append('\n');
            });
        }
        return answers.toString();
    }

    /// Sends a request's head. If anything fails, both connections end, and the client tries again.
    static void ask(String host, DelayedStore.Request request, Exchange rest) throws IOException {
        Deque<Link> links = idle.computeIfAbsent(host, _ -> new ConcurrentLinkedDeque<>());
        Link link = links.poll();
        if (link == null) {
            SocketChannel socket = SocketChannel.open(new InetSocketAddress(host, port));
            link = new Link(socket.setOption(StandardSocketOptions.TCP_NODELAY, true), ByteBuffer.allocateDirect(DelayedStore.BUFFER_BYTES).flip());
        }
        StringBuilder head = new StringBuilder(request.method() + " " + request.target() + " HTTP/1.1\r\n" + PLACED + ": yes\r\n");
        request.headers().forEach((name, value) -> head.append(name + ": " + value + "\r\n"));
        try {
            link.socket.write(US_ASCII.encode(head + "\r\n"));
            rest.over(link);
        } catch (IOException e) {
            link.socket.close();
            throw e;
        }
        links.push(link);
    }

    static void copy(SocketChannel from, ByteBuffer in, SocketChannel to, long length) throws IOException {
        for (long left = length; left > 0; left -= to.write(DelayedStore.fill(from, in))) {}
    }
}
