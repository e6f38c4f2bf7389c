# An image that was built from deploy/Containerfile, with your job's jar added.
image: ""
imagePullSecrets: []

# The text of the configuration file: at least `job`, `kafka` and `store`. The chart adds the nodes' addresses, TLS,
# `expected-workers`, and the settings that the values below name.
config: ""

# A Secret whose keys become environment variables: TIDEWATER_TOKEN, and any credentials for the store.
secret: ""

# A Secret with ca.crt, tls.crt and tls.key, for the names *.RELEASE-coordinator.NAMESPACE.svc.
# Without one, the configuration has to say `trusted-network = true`.
tlsSecret: ""

# For a role that gives access to the store.
serviceAccountName: default

# Each install and upgrade runs `tidewater apply`, with these further arguments, such as ["--same-meaning=trips/last"].
applyArguments: []

# With these, an install runs `tidewater create` in its place, such as ["--from=s3://backups/monday", "--scratch=/data"].
createArguments: []

coordinators:
  replicas: 2
  cpu: 1
  # `coordinator-memory`. The container gets 1 GiB more.
  heapGiB: 1
  nodeSelector: {}

workers:
  replicas: 4
  # `threads`. The container asks for as many cores, and has no limit, since throttling shows in every latency.
  threads: 2
  # `worker-memory`, and the container's limit.
  memoryGiB: 4
  # `leave-timeout`. The pod's grace period is 30 s longer.
  leaveSeconds: 600
  # How long a replaced worker gets to take its bins and standbys back, before the next one leaves.
  settleSeconds: 60
  # A cache for five to six times the worker's own state.
  disk: 100Gi
  storageClassName: null
  # A label of the pod that gives its `rack`, such as topology.kubernetes.io/zone where your cluster sets that on pods.
  rackLabel: ""
  nodeSelector: {}
