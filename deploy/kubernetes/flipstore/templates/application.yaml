{{- if .Values.application.containers }}
{{- $labels := include "flipstore.labels" (list . "application") }}
{{- range $zone := .Values.zones }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-application-{{ $zone }}
spec:
  replicas: {{ $.Values.application.replicasPerZone }}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
      flipstore.io/zone: {{ $zone | quote }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
        flipstore.io/zone: {{ $zone | quote }}
      annotations: {{ $.Values.application.podAnnotations | default dict | toJson }}
    spec:
      {{- include "flipstore.scheduling" (list $.Values.application $zone) | nindent 6 }}
      securityContext: { fsGroup: 7400 }
      volumes:
        - name: flipstore-config
          secret: { secretName: {{ $.Values.sidecar.secret | quote }}, defaultMode: 0440 }
        - { name: flipstore-data, emptyDir: {} }
      # As an init container, the sidecar is ready before the application starts and stops after it.
      initContainers:
        - name: flipstore-gateway
          restartPolicy: Always
          {{- include "flipstore.container" (list $ $.Values.sidecar) | nindent 10 }}
          args:
            - gateway
            - --config=/etc/flipstore/client.yaml
            - --data-dir=/var/lib/flipstore/gateway
            - --id=sidecar
            - --zone={{ $zone }}
            - --listen=127.0.0.1:7380
          # The kubelet cannot reach the pod's loopback interface, so the probes run inside.
          {{- $command := "[curl, --fail, --silent, 'http://127.0.0.1:7380/health/ready']" }}
          startupProbe: { exec: { command: {{ $command }} }, periodSeconds: 1, failureThreshold: 300 }
          readinessProbe: { exec: { command: {{ $command }} } }
      containers: {{- toYaml $.Values.application.containers | nindent 8 }}
{{- end }}
{{- end }}
