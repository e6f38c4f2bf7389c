"""A stock broker that gives the job just the permissions of docs/security.md. Other clients have all, on a port of their own."""
import os, subprocess, time

from confluent_kafka.admin import (AclBinding, AclOperation, AclPermissionType, AdminClient, NewTopic, ResourcePatternType,
                                   ResourceType)

OPEN, LOGIN, QUORUM = (f"127.0.0.1:{port}" for port in (16001, 16002, 16003))
PLAIN = "org.apache.kafka.common.security.plain.PlainLoginModule required"
SOURCES_AND_SINKS = "in", "out", "latest", "sums", "counts", "mixed", "owners", "fresh", "added", "hundreds", "second", "second-out"


class SecuredKafka:
    def __init__(self, release, work):
        self.work, self.process, self.words = work, None, ["--config", work / "secured.conf"]
        self.java = [os.environ["JAVA_HOME"] + "/bin/java", "-Xmx1g", "-XX:TieredStopAtLevel=1", "-cp", f"{release}/lib/kafka/*"]
        (work / "secured.conf").write_text("\n".join([
            f"kafka = {LOGIN}", "kafka.security.protocol = SASL_PLAINTEXT", "kafka.sasl.mechanism = PLAIN",
            f'kafka.sasl.jaas.config = {PLAIN} username="tidewater" password="trial";']))
        (work / "broker.properties").write_text("\n".join([
            "node.id=0", "process.roles=broker,controller", f"controller.quorum.voters=0@{QUORUM}", f"log.dirs={work}/kafka",
            f"listeners=PLAINTEXT://{OPEN},SASL_PLAINTEXT://{LOGIN},CONTROLLER://{QUORUM}", "controller.listener.names=CONTROLLER",
            "listener.security.protocol.map=PLAINTEXT:PLAINTEXT,SASL_PLAINTEXT:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT",
            "sasl.enabled.mechanisms=PLAIN", f'listener.name.sasl_plaintext.plain.sasl.jaas.config={PLAIN} user_tidewater="trial";',
            "authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer", "super.users=User:ANONYMOUS",
            "offsets.topic.replication.factor=1", "transaction.state.log.replication.factor=1", "transaction.state.log.min.isr=1",
            "transaction.state.log.num.partitions=2", "auto.create.topics.enable=false"]))

    def start(self):
        settings = self.work / "broker.properties"
        subprocess.run([*self.java, "kafka.tools.StorageTool", "format", "-t", "Z29uZS1iYWNrLWV4cGVyaQ", "-c", settings],
                       check=True, capture_output=True)
        self.process = subprocess.Popen([*self.java, "kafka.Kafka", settings], stdout=open(self.work / "kafka.log", "a"),
                                        stderr=subprocess.STDOUT)
        self.admin = AdminClient({"bootstrap.servers": OPEN, "log_level": 0})
        self.admin.list_topics(timeout=60)
        self.admin.create_topics([NewTopic("dated", 3, 1)])["dated"].result()
        self.allow("READ", "WRITE", "DELETE", "CREATE", "DESCRIBE_CONFIGS", "ALTER_CONFIGS")
        self.grant("TOPIC", "LITERAL", ["dated", "news", "rates", "registry"], ["READ"])
        self.grant("TRANSACTIONAL_ID", "PREFIXED", ["tidewater-"], ["WRITE"])
        self.grant("BROKER", "LITERAL", ["kafka-cluster"], ["DESCRIBE_CONFIGS"])
        return OPEN

    def allow(self, *operations):
        """On the job's topics."""
        self.grant("TOPIC", "PREFIXED", ["probe."], operations)
        self.grant("TOPIC", "LITERAL", SOURCES_AND_SINKS, operations)

    def grant(self, kind, pattern, names, operations):
        for made in self.admin.create_acls([
                AclBinding(ResourceType[kind], name, ResourcePatternType[pattern], "User:tidewater", "*", AclOperation[operation],
                           AclPermissionType.ALLOW) for name in names for operation in operations]).values():
            made.result()
        time.sleep(1)

    def kill(self):
        if self.process:
            self.process.kill()
