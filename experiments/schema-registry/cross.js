// The other half of Cross.java.
const sr = require('@confluentinc/schemaregistry');
const { createFileRegistry, fromBinary } = require('@bufbuild/protobuf');
const { FileDescriptorProtoSchema } = require('@bufbuild/protobuf/wkt');
const [url, avro, protobuf] = process.argv.slice(2);
(async () => {
  const client = new sr.SchemaRegistryClient({ baseURLs: [url] });
  const VALUE = sr.SerdeType.VALUE;
  const byTopic = { subjectNameStrategyType: 'TOPIC' };
  console.error('Node read', await new sr.AvroDeserializer(client, VALUE, byTopic).deserialize('a', Buffer.from(avro, 'hex')));
  const message = await new sr.ProtobufDeserializer(client, VALUE, byTopic).deserialize('p', Buffer.from(protobuf, 'hex'));
  console.error('Node read', message);

  const fields = [{ name: 'note', type: 'string' }, { name: 'amount', type: 'int' }];
  const id = await client.register('b-value', { schemaType: 'AVRO', schema: JSON.stringify({ type: 'record', name: 'Reading', fields }) });
  console.log((await new sr.AvroSerializer(client, VALUE, { ...byTopic, useSchemaId: id }).serialize('b', { note: 'x', amount: 7 })).toString('hex'));

  const held = await client.getBySubjectAndId('p-value', Buffer.from(protobuf, 'hex').readInt32BE(1));
  const fileOf = (info) => fromBinary(FileDescriptorProtoSchema, Buffer.from(info.schema, 'base64'));
  const imported = fileOf(await client.getSchemaMetadata(held.references[0].subject, held.references[0].version));
  const registry = createFileRegistry(fileOf(held), () => imported);
  const writer = new sr.ProtobufSerializer(client, VALUE, { ...byTopic, autoRegisterSchemas: true });
  writer.registry.add(registry.getMessage(message.$typeName));
  console.log((await writer.serialize('q', message)).toString('hex'));
})();
