{{- $restores := and .Release.IsInstall .Values.createArguments }}
# It is no hook, because hooks run after the nodes are ready, and the nodes wait for the job. Each revision has a name
# of its own, so Helm deletes the one before, which could otherwise bring its version back.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-apply-{{ .Release.Revision }}
spec:
  template:
    metadata:
      labels: {{- include "tidewater.labels" (list . "apply") | nindent 8 }}
    spec: {{- include "tidewater.pod" (list . "apply") | nindent 6 }}
          args:
            - {{ empty $restores | ternary "apply" "create" }}
            - --config=/etc/tidewater/tidewater.conf
            {{- range $restores | default .Values.applyArguments }}
            - {{ quote . }}
            {{- end }}
      restartPolicy: Never
