{{- $links := list }}
{{- $apis := list }}
{{- range until (int .Values.coordinators.replicas) }}
{{- $host := printf "%s-coordinator-%d.%s-coordinator.%s.svc" $.Release.Name . $.Release.Name $.Release.Namespace }}
{{- $links = append $links (printf "%s:7030" $host) }}
{{- $apis = append $apis (printf "%s://%s:7001" (empty $.Values.tlsSecret | ternary "http" "https") $host) }}
{{- end }}
# It is a Secret because the configuration can hold Kafka's passwords.
apiVersion: v1
kind: Secret
metadata:
  name: {{ .Release.Name }}-config
stringData:
  tidewater.conf: |
    listen = 0.0.0.0
    coordinators = {{ join "," $links }}
    api = {{ join "," $apis }}
    expected-workers = {{ .Values.workers.replicas }}
    {{- if .Values.tlsSecret }}
    tls-ca = /etc/tidewater-tls/ca.crt
    {{- end }}
    {{- required "Give the configuration with --set-file config=FILE." .Values.config | nindent 4 }}
