#!/usr/bin/env python3
"""The job logs in by OAuth, through a plug-in. For 20 s the broker refuses every login, and then for 20 s the token endpoint fails. In each spell a worker is paused
until it is evicted, and the coordinator is restarted. Right: no process ends, the refused logins are few, and output is exact."""
import sys; sys.dont_write_bytecode = True
from rig import *

import base64, http.server

CHECK = '''import java.util.*; import javax.security.auth.callback.*; import javax.security.auth.login.*; import org.apache.kafka.common.security.oauthbearer.*;
public class Check implements org.apache.kafka.common.security.auth.AuthenticateCallbackHandler {
  public void configure(Map<String, ?> c, String m, List<AppConfigurationEntry> e) {}
  public void close() {}
  public void handle(Callback[] all) {
    for (var c : all) if (c instanceof OAuthBearerValidatorCallback v) {
      if (new java.io.File("no-logins").exists()) v.error("too_many_connects", null, null);
      else v.token(new org.apache.kafka.common.security.oauthbearer.internals.unsecured.OAuthBearerUnsecuredJws(v.tokenValue().replace("c2ln", ""), "sub", "scope"));
    } } }'''
PLUGIN = 'public class Plugin extends org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler {}'
LOGIN, URL = 'org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required', 'http://127.0.0.1:26400/token'


class Tokens(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_): pass
    def do_POST(self):
        self.rfile.read(int(self.headers['Content-Length'])); now = int(time.time())
        parts = [base64.urlsafe_b64encode(json.dumps(part).encode()).decode().rstrip('=') for part in ({'alg': 'none'}, {'sub': 'tw', 'iat': now, 'exp': now + 3600})]
        body = json.dumps({'access_token': '.'.join([*parts, 'c2ln'])}).encode()
        self.send_response(503 if os.path.exists('no-tokens') else 200); self.send_header('Content-Length', len(body)); self.end_headers(); self.wfile.write(body)


def scene():
    threading.Thread(target=http.server.ThreadingHTTPServer(('127.0.0.1', 26400), Tokens).serve_forever, daemon=True).start()
    for name, source in ('Check', CHECK), ('Plugin', PLUGIN):
        write(name + '.java', source); sp.run([JDK + '/bin/javac', '-proc:none', '-cp', LIB + '/*', '-d', name, name + '.java'], check=True)
    sp.run([JDK + '/bin/jar', 'cf', 'plugins/login.jar', '-C', 'Plugin', '.'], check=True); os.environ['TIDEWATER_PLUGINS'] = 'plugins'
    broker(cp=LIB + '/kafka/*:Check', more={'listeners': 'PLAINTEXT://%s,SASL_PLAINTEXT://127.0.0.1:26094,CONTROLLER://127.0.0.1:26093' % PLAIN,
        'listener.security.protocol.map': 'PLAINTEXT:PLAINTEXT,SASL_PLAINTEXT:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT', 'sasl.enabled.mechanisms': 'OAUTHBEARER',
        'listener.name.sasl_plaintext.oauthbearer.sasl.jaas.config': LOGIN + ' unsecuredLoginStringClaim_sub="b";',
        'listener.name.sasl_plaintext.oauthbearer.sasl.server.callback.handler.class': 'Check'})
    start({'kafka': '127.0.0.1:26094', 'java-options': '-Dorg.apache.kafka.sasl.oauthbearer.allowed.urls=' + URL, 'kafka.security.protocol': 'SASL_PLAINTEXT',
        'kafka.sasl.mechanism': 'OAUTHBEARER', 'kafka.sasl.jaas.config': LOGIN + ';', 'kafka.sasl.oauthbearer.token.endpoint.url': URL, 'kafka.sasl.login.callback.handler.class': 'Plugin',
        'kafka.sasl.oauthbearer.client.credentials.client.id': 'tw', 'kafka.sasl.oauthbearer.client.credentials.client.secret': 'made-up', 'kafka.reconnect.backoff.ms': 5000})
    load, out = Load(), Tail('out')
    for spell in 'no-logins', 'no-tokens':
        time.sleep(3); write(spell, '')
        PROCS['worker-0'].send_signal(signal.SIGSTOP); time.sleep(6); PROCS['worker-0'].send_signal(signal.SIGCONT); time.sleep(4); say(problems())
        kill('coordinator-0'); node('coordinator-0'); time.sleep(10); os.remove(spell)
        is_level = until(lambda: api('status').get('running') and load.sent - len(out.rows) < 200, 90)
        ended = [name for name, process in PROCS.items() if process.poll() is not None]
        if ended or not is_level: return False, 'after %s, output is %d behind, and these have ended: %s' % (spell, load.sent - len(out.rows), ended)
    refused = log('kafka').count('Failed authentication'); assert refused, 'no login was refused'
    say(*sorted(set(re.findall('Waiting for Kafka.*', log('worker-0') + log('coordinator-0')))))
    return exact(load, out) and refused < 60, 'refused logins in 20 s: %d' % refused
play(scene)
