{{- $labels := include "flipstore.labels" (list . "server") }}
{{- if not .Values.zones }}{{ fail "zones is required" }}{{ end }}
{{- range $zone := .Values.zones }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-server-{{ $zone }}
spec:
  serviceName: {{ $.Release.Name }}
  replicas: {{ $.Values.server.replicasPerZone }}
  podManagementPolicy: Parallel
  # A rolling update ignores the disruption budget, and would stop one server of every zone at once.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: {{- $labels | nindent 6 }}
      flipstore.io/zone: {{ $zone | quote }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
        flipstore.io/zone: {{ $zone | quote }}
      annotations: {{ $.Values.server.podAnnotations | default dict | toJson }}
    spec:
      {{- include "flipstore.scheduling" (list $.Values.server $zone) | nindent 6 }}
      {{- include "flipstore.nodePod" $ | nindent 6 }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- $labels | nindent 18 }}
      containers:
        - name: server
          {{- include "flipstore.container" (list $ $.Values.server) | nindent 10 }}
          {{- include "flipstore.probes" $ | nindent 10 }}
          args:
            - server
            - --config=/etc/flipstore/node.yaml
            - --data-dir=/var/lib/flipstore/server
            - --id=$(POD_NAME)
            - --zone={{ $zone }}
            # IPv6 addresses need the brackets, and IPv4 addresses allow them.
            - --listen=[$(POD_IP)]:7410
            - --advertise=$(POD_NAME).{{ include "flipstore.domain" $ }}
          ports:
            # Lookups also use UDP port 7410. It is not listed, because an upgrade merges this list
            # by containerPort alone, and the headless Service passes every port.
            - { name: lookup, containerPort: 7410 }
            - { name: http, containerPort: 7411 }
  volumeClaimTemplates: {{- include "flipstore.volumeClaim" $.Values.server | nindent 4 }}
{{- end }}
