#!/usr/bin/env python3
"""A bridge reads a topic whose history lies in tiered storage, on Kafka 3.6 or 3.7. A read from the remote tier takes about 30 ms.
KAFKA_LIB is a folder with kafka_2.13 of that version, its dependencies, and the "test" jar of kafka-storage (for LocalTieredStorage).
Right: the job reads the history that a stock consumer reads."""

import sys; sys.dont_write_bytecode = True
from rig import *

SLOW = '''import java.io.InputStream; import org.apache.kafka.server.log.remote.storage.*;
public class Slow implements RemoteStorageManager {
  final LocalTieredStorage s = new LocalTieredStorage();
  static void trip() { try { Thread.sleep(30); } catch (InterruptedException e) { throw new RuntimeException(e); } }
  public void configure(java.util.Map<String, ?> c) { s.configure(c); }
  public java.util.Optional<RemoteLogSegmentMetadata.CustomMetadata> copyLogSegmentData(RemoteLogSegmentMetadata m, LogSegmentData d) throws RemoteStorageException { return s.copyLogSegmentData(m, d); }
  public InputStream fetchLogSegment(RemoteLogSegmentMetadata m, int a) throws RemoteStorageException { trip(); return s.fetchLogSegment(m, a); }
  public InputStream fetchLogSegment(RemoteLogSegmentMetadata m, int a, int b) throws RemoteStorageException { trip(); return s.fetchLogSegment(m, a, b); }
  public InputStream fetchIndex(RemoteLogSegmentMetadata m, IndexType t) throws RemoteStorageException { return s.fetchIndex(m, t); }
  public void deleteLogSegmentData(RemoteLogSegmentMetadata m) throws RemoteStorageException { s.deleteLogSegmentData(m); }
  public void close() {} }'''
def scene():
    cp = os.environ['KAFKA_LIB'] + '/*'; write('Slow.java', SLOW); os.mkdir('remote')
    sp.run([JDK + '/bin/javac', '-proc:none', '-cp', cp, '-d', 'slow', 'Slow.java'], check=True)
    broker(cp=cp + ':slow', more={'remote.log.storage.system.enable': 'true', 'remote.log.storage.manager.class.name': 'Slow', 'rsm.config.dir': D + '/remote',
        'remote.log.storage.manager.impl.prefix': 'rsm.config.', 'remote.log.metadata.manager.impl.prefix': 'rlmm.config.', 'remote.log.metadata.manager.listener.name': 'PLAINTEXT',
        'rlmm.config.remote.log.metadata.topic.replication.factor': 1, 'rlmm.config.remote.log.metadata.topic.num.partitions': 1,
        'remote.log.manager.task.interval.ms': 1000, 'log.retention.check.interval.ms': 1000})
    admin = AdminClient({'bootstrap.servers': PLAIN})
    admin.create_topics([NewTopic('history', 1, 1, config={'remote.storage.enable': 'true', 'segment.bytes': '1048576', 'local.retention.ms': '1000'})])['history'].result()
    p = Producer({'bootstrap.servers': PLAIN, 'batch.size': 50000})
    for i in range(5000): p.produce('history', key='k%d' % (i % 50), value='%d' % i + ' ' * 1000)
    p.flush(); assert until(lambda: not os.path.exists('kafka/history-0/%020d.log' % 0), 120), 'nothing was tiered'
    time.sleep(5); say('local segments:', [os.path.basename(f) for f in glob.glob('kafka/history-0/*.log')])
    stock = Tail('history'); t = time.time(); assert until(lambda: len(stock.rows) == 5000, 30); say('a stock consumer read 5000 records in %.1f s' % (time.time() - t))
    start(job=JOB.replace('f.source("in", s, s', 'f.bridge("history", s, s, BridgeTime.ownTimestamps(Duration.ofMillis(250), BridgeTime.Late.COUNT_ON_ARRIVAL)')); out = Tail('out')
    for _ in range(6):
        if until(lambda: len(out.rows) >= 5000, 10): break
        say(len(out.rows), problems())
    print(cli('status')[1]); say('errors in the broker\'s log:', log('kafka').count('] ERROR '))
    again = Tail('history'); until(lambda: len(again.rows) == 5000, 15); say('a stock consumer now reads', len(again.rows)); os.truncate('kafka.log', 100000)
    return len(out.rows) == 5000, 'records of the history read within 60 s: %d of 5000' % len(out.rows)
play(scene)
