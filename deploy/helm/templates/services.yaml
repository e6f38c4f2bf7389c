{{- range $role, $port := dict "coordinator" (list "api" 7001) "worker" (list "health" 7040) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels: {{- include "tidewater.labels" (list $ $role) | nindent 4 }}
spec:
  clusterIP: None
  # Nodes have to find each other before any is ready.
  publishNotReadyAddresses: true
  selector: {{- include "tidewater.labels" (list $ $role) | nindent 4 }}
  ports:
    - {name: {{ first $port }}, port: {{ last $port }}}
{{- end }}
