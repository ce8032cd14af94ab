{{- if (.Values.serviceMonitor).enabled }}
{{- $monitor := .Values.serviceMonitor }}
{{- range list "coordinator" "server" }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-{{ . }}-metrics
  labels: {{- include "flipstore.labels" (list $ "metrics") | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "flipstore.labels" (list $ .) | nindent 4 }}
  ports:
    - { name: http, port: {{ eq . "server" | ternary 7411 7402 }} }
{{- end }}
---
apiVersion: monitoring.coreos.com/v1
kind: ServiceMonitor
metadata:
  name: {{ .Release.Name }}
  labels: {{ $monitor.labels | default dict | toJson }}
spec:
  jobLabel: app.kubernetes.io/name
  selector:
    matchLabels: {{- include "flipstore.labels" (list . "metrics") | nindent 6 }}
  endpoints:
    - port: http
      scheme: https
      interval: {{ $monitor.interval | quote }}
      authorization:
        credentials: { name: {{ $monitor.secret | quote }}, key: prometheus.token }
      tlsConfig:
        ca:
          secret: { name: {{ $monitor.secret | quote }}, key: ca.pem }
        # Prometheus connects by address. The wildcard certificate matches any name in the domain.
        serverName: metrics.{{ include "flipstore.domain" . }}
      relabelings:
        - { sourceLabels: [__meta_kubernetes_pod_name], targetLabel: instance }
{{- end }}
