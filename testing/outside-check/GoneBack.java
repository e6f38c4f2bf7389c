import module java.base;

/// `GoneBack KAFKA FOLDER SEED` sends until `FOLDER/stop` exists, and then runs the model over the input that
/// Kafka has. Each key's output must be the model's, in order. Any further record must lie in a range that
/// `accept-loss` has listed, as a line `TOPIC PARTITION FROM TO` of `FOLDER/abandoned`. It exits with 1 if not.
class GoneBack {
    void main(String[] args) throws Exception {
        var clients = new Clients();
        clients.kafka = args[0];
        clients.folder = Path.of(args[1]);
        try (var sent = clients.create("sent")) {
            clients.send(new Random(Long.parseLong(args[2])), 2000, sent);
        }
        Thread.sleep(25_000);
        var rows = new ArrayList<Row>();
        try (var consumer = clients.consumer(Row.TOPICS)) {
            Clients.readToEnd(consumer, record -> rows.add(Clients.row(record)));
        }
        var input = rows.stream().filter(row -> row.topic().equals(Row.INPUT)).toList();
        int lanes = input.stream().mapToInt(Row::partition).max().orElseThrow() + 1;
        var model = new Model(input, lanes, row -> row.header() != null, new Versions(List.of(), input, lanes));
        var ranges = Files.readAllLines(clients.folder.resolve("abandoned")).stream().map(line -> line.split(" ")).toList();
        Predicate<Row> isListed = row -> ranges.stream().anyMatch(range -> range[0].equals(row.topic())
                && Integer.parseInt(range[1]) == row.partition()
                && Long.parseLong(range[2]) <= row.offset() && row.offset() < Long.parseLong(range[3]));

        var found = rows.stream().filter(row -> !Set.of(Row.INPUT, Row.REJECTS).contains(row.topic()))
                .collect(Collectors.groupingBy(row -> new Model.Output(row.topic(), row.name())));
        var keys = new HashSet<>(found.keySet());
        keys.addAll(model.outputs.keySet());
        var wrong = new ArrayList<String>();
        long expected = 0, abandoned = 0;
        for (var key : keys) {
            var wanted = model.outputs.getOrDefault(key, List.of());
            var unclaimed = wanted.stream().collect(Collectors.groupingBy(text -> text, Collectors.counting()));
            int next = 0;
            for (Row row : found.getOrDefault(key, List.of())) {
                String text = Model.text(Model.fields(row));
                if (next < wanted.size() && wanted.get(next).equals(text)) next++;
                else abandoned++;
                if (!isListed.test(row) && unclaimed.merge(text, -1L, Long::sum) < 0) {
                    wrong.add(key + " has " + text + " at " + row.place() + ", which is not listed");
                }
            }
            if (next < wanted.size()) wrong.add(key + " lacks " + wanted.get(next));
            expected += wanted.size();
        }
        IO.println("%,d outputs are due, %,d more are abandoned, and %,d faults".formatted(expected, abandoned, wrong.size()));
        wrong.stream().limit(12).forEach(IO::println);
        System.exit(wrong.isEmpty() && expected > 0 ? 0 : 1);
    }
}
