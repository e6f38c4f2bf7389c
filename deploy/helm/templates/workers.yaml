{{- $own := .Values.workers }}
{{ include "tidewater.statefulSet" (list . "worker") }}
          args:
            - worker
            - --config=/etc/tidewater/tidewater.conf
            - --name=$(POD)
            - --data=/data/node
            - --threads={{ $own.threads }}
            - --worker-memory={{ $own.memoryGiB }}g
            - --set=leave-timeout={{ $own.leaveSeconds }}s
            - --set=health-port=7040
            - --set=machine=$(MACHINE)
            {{- if $own.rackLabel }}
            - --set=rack=$(RACK)
            {{- end }}
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            {{- with $own.rackLabel }}
            - {name: RACK, valueFrom: {fieldRef: {fieldPath: "metadata.labels['{{ . }}']"}}}
            {{- end }}
          ports:
            - {name: health, containerPort: 7040}
          {{- include "tidewater.probes" (list "health" "HTTP") | nindent 10 }}
          resources:
            requests: {cpu: {{ quote $own.threads }}}
            limits: {memory: {{ $own.memoryGiB }}Gi}
      nodeSelector: {{ toJson $own.nodeSelector }}
      terminationGracePeriodSeconds: {{ add $own.leaveSeconds 30 }}
  replicas: {{ $own.replicas }}
  minReadySeconds: {{ $own.settleSeconds }}
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Delete, whenScaled: Delete}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $own.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ $own.disk }}}}
