"""A stock Kafka, a small job and its nodes, in a network namespace of their own."""
import glob, json, os, re, shutil, signal, socket, subprocess as sp, sys, tempfile, threading, time, urllib.request
if not os.environ.get('IN_RIG'):
    os.execvpe('unshare', ['unshare', '-rnm', 'sh', '-c', 'ip link set lo up && exec "$@"', 'sh', sys.executable, *sys.argv], {**os.environ, 'IN_RIG': '1'})
from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, ConfigResource, NewTopic
TW = os.path.abspath(sys.argv[1]) + '/bin/tidewater'
HOME = os.path.dirname(os.path.dirname(os.path.realpath(shutil.which(TW))))
LIB = os.environ.get('TIDEWATER_LIB', HOME + '/lib')
JDK = os.environ['JAVA_HOME']
D, T0, PROCS, PLAIN = tempfile.mkdtemp(), time.time(), {}, '127.0.0.1:26092'
os.chdir(D)
os.environ.update(TIDEWATER_TOKEN='0123456789abcdef0123', AWS_EC2_METADATA_DISABLED='true')
JOB = '''import dev.tidewater.api.*; import java.time.Duration; import java.util.List;
public final class J implements Job {
  static final ValueState<Long> N = new ValueState<>("n", Codecs.longs());
  public String name() { return "j"; }
  public void define(Flow f, Params p) {
    var s = Codecs.strings();
    var in = f.source("in", s, s);
    in.process("count", new KeyedFunction<String, String, String>() {
      public List<State> states() { return List.of(N); }
      public void onEvent(String v, Context<String, String> c) { Long n = c.get(N); n = n == null ? 1 : n + 1; c.put(N, n); c.emit(v + " " + n); }
    }).sink("out", s);
    in.window("w", Windows.tumbling(Duration.ofSeconds(2)), Aggregate.count()).map(w -> w.startMs() + " " + w.value()).sink("windows", s);
  } }'''
def say(*w): print('%5.0f s' % (time.time() - T0), *w, flush=True)
def write(name, text): os.makedirs(os.path.dirname(name) or '.', exist_ok=True); open(name, 'w').write(text)
def props(d): return ''.join('%s = %s\n' % kv for kv in d.items() if kv[1] is not None)
def until(test, seconds):
    end = time.time() + seconds
    while not (got := test()) and time.time() < end: time.sleep(.3)
    return got
def spawn(name, cmd, env={}):
    log = open(name + '.log', 'a')
    PROCS[name] = sp.Popen(cmd, stdin=sp.DEVNULL, stdout=log, stderr=log, env={**os.environ, **env}, start_new_session=True)
def kill(name): PROCS[name].kill(); PROCS[name].wait()
def log(name): return open(name + '.log').read()
def listens(address):
    with socket.socket() as s: return s.connect_ex((address.split(':')[0], int(address.split(':')[1]))) == 0
def broker(name='kafka', at=PLAIN, more={}, env={}, cp=None, cluster='MkU3OEVBNTcwNTJENDM2Qk', wait=True):
    quorum = at.split(':')[0] + ':26093'
    write(name + '.properties', props({'process.roles': 'broker,controller', 'node.id': 1, 'controller.quorum.voters': '1@' + quorum,
        'listeners': 'PLAINTEXT://%s,CONTROLLER://%s' % (at, quorum), 'controller.listener.names': 'CONTROLLER', 'log.dirs': D + '/' + name,
        'offsets.topic.replication.factor': 1, 'transaction.state.log.replication.factor': 1, 'transaction.state.log.min.isr': 1,
        'transaction.state.log.num.partitions': 2, 'auto.create.topics.enable': 'false', **more}))
    java = [JDK + '/bin/java', '-Xmx512m', '-XX:TieredStopAtLevel=1', '-XX:+UseSerialGC', '-cp', cp or LIB + '/kafka/*']
    if not os.path.exists(name):
        sp.run([*java, 'kafka.tools.StorageTool', 'format', '-t', cluster, '-c', name + '.properties'], check=True, capture_output=True)
    spawn(name, [*java, 'kafka.Kafka', name + '.properties'], env)
    assert not wait or until(lambda: 'Kafka Server started' in log(name) and listens(at), 60), log(name)[-2000:]
def cli(*words, env={}, timeout=150):
    done = sp.run([TW, *words, '--config', D + '/tw.conf'], stdout=sp.PIPE, stderr=sp.STDOUT, text=True, timeout=timeout, env={**os.environ, **env})
    return done.returncode, done.stdout.strip()
def configure(settings={}, job=JOB, workers=2):
    write('J.java', job); write('classes/META-INF/services/dev.tidewater.api.Job', 'J')
    sp.run([JDK + '/bin/javac', '-proc:none', '-cp', LIB + '/*', '-d', 'classes', 'J.java'], check=True)
    sp.run([JDK + '/bin/jar', 'cf', 'job.jar', '-C', 'classes', '.'], check=True)
    write('tw.conf', props({'job': 'job.jar', 'kafka': PLAIN, 'store': 'store', 'api': 'http://127.0.0.1:26001', 'api-port': 26001, 'link-port': 26030,
        'coordinators': '127.0.0.1:26030', 'expected-workers': workers, 'threads': 1, 'worker-memory': '400m', 'coordinator-memory': '256m',
        'lanes': 2, 'bins': 32, 'durability': 'replicated', 'kafka.tidewater.replicas': 1, **settings}))
def node(name, env={}): spawn(name, [TW, name.split('-')[0], '--config', D + '/tw.conf', '--name', name], env)
def api(path, method='GET'):
    ask = urllib.request.Request('http://127.0.0.1:26001/api/' + path, method=method, headers={'Authorization': 'Bearer ' + os.environ['TIDEWATER_TOKEN']})
    try: return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(ask, timeout=5))
    except OSError: return {}
def problems(): return api('status').get('problems', ['(no answer)'])
def start(settings={}, job=JOB, workers=2, env={}):
    configure(settings, job, workers)
    code, text = cli('create'); assert code == 0, text
    for name in ['coordinator-0'] + ['worker-%d' % i for i in range(workers)]: node(name, env.get(name, {}))
    assert until(lambda: api('status').get('running'), 90), 'the job did not start'
    say('running')
class Load:
    """Sends "k:N" under 50 keys, 100 a second. The job must answer "N N"."""
    def __init__(self):
        self.sent, self.on, self.p = 0, True, Producer({'bootstrap.servers': PLAIN, 'partitioner': 'murmur2_random', 'enable.idempotence': True, 'log_level': 0})
        self.thread = threading.Thread(target=self.run, daemon=True); self.thread.start()
    def run(self):
        while self.on:
            self.p.produce('in', key='k%d' % (self.sent % 50), value=str(self.sent // 50 + 1)); self.sent += 1; self.p.poll(0); time.sleep(.01)
    def stop(self): self.on = False; self.thread.join(); self.p.flush(30)
class Tail:
    """Collects a topic as (arrival time, key, value, headers)."""
    def __init__(self, topic):
        self.rows, self.c = [], Consumer({'bootstrap.servers': PLAIN, 'group.id': 'none', 'enable.auto.commit': False, 'log_level': 0})
        self.c.assign([TopicPartition(topic, p, -2) for p in self.c.list_topics(topic, 20).topics[topic].partitions])
        threading.Thread(target=self.run, daemon=True).start()
    def run(self):
        while True:
            if (m := self.c.poll(.2)) is not None and not m.error(): self.rows.append((time.time(), m.key(), m.value(), m.headers()))
    def since(self, t): return [r for r in self.rows if r[0] >= t]
    def gap(self, t):
        times = [t] + [r[0] for r in self.since(t)] + [time.time()]
        return max(b - a for a, b in zip(times, times[1:]))
def exact(load, out, seconds=30):
    load.stop(); until(lambda: len(out.rows) >= load.sent, seconds)
    right = len({r[1:3] for r in out.rows if len(set(r[2].split())) == 1})
    say('sent %d, outputs %d, right and distinct %d' % (load.sent, len(out.rows), right))
    return right == load.sent == len(out.rows)
def play(scene):
    """`scene` returns whether the product was right, and the figure. Exit: 0 right, 1 fault, 2 set-up failed."""
    signal.signal(signal.SIGTERM, lambda *_: 1 / 0)
    try: right, figure = scene(); code = 0 if right else 1
    except BaseException: __import__('traceback').print_exc(); code, figure = 2, 'set-up failed'
    for name in PROCS: kill(name)
    if os.environ.get('KEEP'): print('kept', D)
    else: os.chdir('/'); shutil.rmtree(D, ignore_errors=True)
    print(figure, flush=True); os._exit(code)
