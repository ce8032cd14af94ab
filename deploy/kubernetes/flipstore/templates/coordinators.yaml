{{- $labels := include "flipstore.labels" (list . "coordinator") }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-coordinator
spec:
  serviceName: {{ .Release.Name }}
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
      annotations: {{ $.Values.coordinator.podAnnotations | default dict | toJson }}
    spec:
      {{- include "flipstore.scheduling" (list $.Values.coordinator "") | nindent 6 }}
      {{- include "flipstore.nodePod" . | nindent 6 }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      containers:
        - name: coordinator
          {{- include "flipstore.container" (list . .Values.coordinator) | nindent 10 }}
          {{- include "flipstore.probes" . | nindent 10 }}
          command: [bash, -c, 'exec flipstore "$@" --id "coordinator-${POD_NAME##*-}"', --]
          args: [coordinator, --config, /etc/flipstore/node.yaml, --data-dir, /var/lib/flipstore/coordinator]
          ports:
            - { name: http, containerPort: 7402 }
  volumeClaimTemplates: {{- include "flipstore.volumeClaim" .Values.coordinator | nindent 4 }}
