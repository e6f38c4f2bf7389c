package dev.tidewater.node.schema;

import dev.tidewater.api.*;
import dev.tidewater.internal.registry.*;
import dev.tidewater.fleet.proto.Anomaly;
import dev.tidewater.node.config.Config;
import dev.tidewater.testkit.workload.*;
import java.util.*;
import org.apache.avro.generic.GenericRecordBuilder;

/// Has Confluent's client for Node read what Tidewater's codecs write, and the other way round, through the mock.
/// Run `npm install @confluentinc/schemaregistry` beside `cross.js`, compile this against the release, and run it there.
public class Cross {
    public static void main(String[] args) throws Exception {
        try (MockRegistry mock = MockRegistry.start();
                RegistryClient client = new RegistryClient(Config.empty().with(Map.of("registry", mock.url())))) {
            Schemas schemas = new Schemas();
            schemas.readFrom(new SchemaSource() {
                public SchemaText schemaOf(int id) {
                    try { return client.fetch(id).orElseThrow(); } catch (RegistryException e) { throw new IllegalStateException(e); }
                }

                public int idOf(SinkSchema schema) {
                    try { return client.register(schema); } catch (RegistryException e) { throw new IllegalStateException(e); }
                }
            });
            var avro = sink(schemas, "a-value", Codecs.avro(SchemasJob.READING));
            var protobuf = sink(schemas, "p-value", Codecs.protobuf(Anomaly.getDefaultInstance()));
            Anomaly.Builder anomaly = Anomaly.newBuilder();
            anomaly.getAlertBuilder();
            HexFormat hex = HexFormat.of();
            Process node = new ProcessBuilder("node", "cross.js", mock.url(),
                            hex.formatHex(Codecs.encode(avro, new GenericRecordBuilder(SchemasJob.READING).set("amount", 42L).build())),
                            hex.formatHex(Codecs.encode(protobuf, anomaly.build())))
                    .redirectError(ProcessBuilder.Redirect.INHERIT).start();
            List<String> lines = node.inputReader().lines().toList();
            System.out.println("Tidewater read " + lines.get(0) + " as " + Codecs.decode(avro, hex.parseHex(lines.get(0))));
            System.out.println("Tidewater read " + lines.get(1) + " as equal: " + Codecs.decode(protobuf, hex.parseHex(lines.get(1))).equals(anomaly.build()));
        }
    }

    static <T> Codec<T> sink(Schemas schemas, String subject, Codec<T> plain) {
        return schemas.during(() -> Schemas.underSubject(subject, () -> Codecs.registry(plain).forUse(Use.SINK)));
    }
}
