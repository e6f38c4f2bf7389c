{{/* Each of these takes a list of the root context and a role. */}}

{{- define "tidewater.labels" -}}
app.kubernetes.io/name: tidewater
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{/* A pod's fields. It ends within the only container, so that the caller can go on with that. */}}
{{- define "tidewater.pod" -}}
{{- $values := (first .).Values -}}
serviceAccountName: {{ $values.serviceAccountName | quote }}
imagePullSecrets: {{ toJson $values.imagePullSecrets }}
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
topologySpreadConstraints:
{{- range $key := list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
  - topologyKey: {{ $key }}
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "tidewater.labels" $ | nindent 8 }}
{{- end }}
volumes:
  - {name: config, secret: {secretName: {{ (first .).Release.Name }}-config}}
  - {name: tmp, emptyDir: {}}
{{- if ne (last .) "worker" }}
  - {name: data, emptyDir: {}}
{{- end }}
{{- with $values.tlsSecret }}
  - name: tls
    secret:
      secretName: {{ quote . }}
{{- if ne (last $) "coordinator" }}
      items: [{key: ca.crt, path: ca.crt}]
{{- end }}
{{- end }}
containers:
  - name: {{ last . }}
    image: {{ required "Set `image` to one that has Tidewater and your job." $values.image | quote }}
    envFrom:
      - secretRef: {name: {{ required "Set `secret` to a Secret that has TIDEWATER_TOKEN." $values.secret | quote }}}
    securityContext:
      allowPrivilegeEscalation: false
      readOnlyRootFilesystem: true
      capabilities: {drop: [ALL]}
    volumeMounts:
      - {name: config, mountPath: /etc/tidewater}
      - {name: tmp, mountPath: /tmp}
      - {name: data, mountPath: /data}
{{- if $values.tlsSecret }}
      - {name: tls, mountPath: /etc/tidewater-tls}
{{- end }}
{{- end }}

{{/* A StatefulSet, up to its pods' fields. */}}
{{- define "tidewater.statefulSet" -}}
{{- $root := first . -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $root.Release.Name }}-{{ last . }}
  labels: {{- include "tidewater.labels" . | nindent 4 }}
spec:
  serviceName: {{ $root.Release.Name }}-{{ last . }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "tidewater.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tidewater.labels" . | nindent 8 }}
      annotations:
        # A change restarts the pods, one at a time. The number of workers is left out, so that scaling restarts none.
        checksum/config: {{ list $root.Values.config $root.Values.coordinators.replicas | toJson | sha256sum }}
    spec: {{- include "tidewater.pod" . | nindent 6 }}
{{- end }}
