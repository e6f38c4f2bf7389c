{{- if .Release.IsInstall }}
# It is no hook, because hooks run after the nodes are ready, and the nodes wait for the job.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-create
spec:
  template:
    metadata:
      labels: {{- include "tidewater.labels" (list . "create") | nindent 8 }}
    spec: {{- include "tidewater.pod" (list . "create") | nindent 6 }}
          args:
            - create
            - --config=/etc/tidewater/tidewater.conf
            {{- range .Values.createArguments }}
            - {{ quote . }}
            {{- end }}
      restartPolicy: Never
{{- end }}
