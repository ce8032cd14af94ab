{{- /*
One budget spans all zones, because any two servers of different groups share partitions. A server is
ready only once it serves its partitions, so evictions remove at most one copy of any key.
*/}}
{{- range list "coordinator" "server" }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ . }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "flipstore.labels" (list $ .) | nindent 6 }}
{{- end }}
