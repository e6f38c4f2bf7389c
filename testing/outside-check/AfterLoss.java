import module java.base;

/// `AfterLoss KAFKA FOLDER` sends until `FOLDER/stop` exists. It then checks that each good input that the log took
/// after the time in `FOLDER/lost` has one score, and exits with 1 if not.
class AfterLoss {
    void main(String[] args) throws Exception {
        var clients = new Clients();
        clients.kafka = args[0];
        clients.folder = Path.of(args[1]);
        try (var sent = clients.create("sent")) {
            clients.send(new Random(1), 1000, sent);
        }
        Thread.sleep(20_000);
        try (var consumer = clients.consumer(List.of(Row.INPUT, Row.SCORES)); var log = clients.create("log")) {
            Clients.readToEnd(consumer, record -> Clients.row(record).write(log));
        }
        long lostMs = Long.parseLong(Files.readString(clients.folder.resolve("lost")).strip());
        var inputs = new TreeMap<Long, Integer>();
        var earlier = new HashSet<Long>();
        var scores = new HashMap<Long, Integer>();
        for (Row row : Row.read(clients.folder.resolve("log"))) {
            if (row.topic().equals(Row.SCORES)) scores.merge((long) Model.fields(row)[0], 1, Integer::sum);
            else if (row.header() == null && Model.Telemetry.of(row) instanceof Model.Telemetry event) {
                if (row.timestampMs() < lostMs) earlier.add(event.seq);
                else inputs.merge(event.seq, 1, Integer::sum);
            }
        }
        inputs.keySet().removeAll(earlier);
        var wrong = inputs.keySet().stream().filter(seq -> !inputs.get(seq).equals(scores.get(seq))).toList();
        IO.println("%,d inputs since the loss, %,d of them with a wrong number of scores".formatted(inputs.size(), wrong.size()));
        wrong.stream().limit(5).forEach(seq -> IO.println("    input " + seq + " has " + scores.getOrDefault(seq, 0)));
        System.exit(wrong.isEmpty() && !inputs.isEmpty() ? 0 : 1);
    }
}
