{{- $own := .Values.coordinators }}
{{ include "tidewater.statefulSet" (list . "coordinator") }}
          args:
            - coordinator
            - --config=/etc/tidewater/tidewater.conf
            - --name=$(POD)
            - --data=/data/node
            - --set=coordinator-memory={{ $own.heapGiB }}g
            {{- if .Values.tlsSecret }}
            - --set=tls-certificate=/etc/tidewater-tls/tls.crt
            - --set=tls-key=/etc/tidewater-tls/tls.key
            {{- end }}
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports:
            - {name: api, containerPort: 7001}
            - {name: link, containerPort: 7030}
          {{- include "tidewater.probes" (list "api" (empty .Values.tlsSecret | ternary "HTTP" "HTTPS")) | nindent 10 }}
          resources:
            requests: {cpu: {{ quote $own.cpu }}}
            limits: {memory: {{ add $own.heapGiB 1 }}Gi}
      nodeSelector: {{ toJson $own.nodeSelector }}
  replicas: {{ $own.replicas }}
