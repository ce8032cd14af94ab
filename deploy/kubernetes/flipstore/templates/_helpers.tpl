{{/* Arguments: root context, component. */}}
{{- define "flipstore.labels" -}}
app.kubernetes.io/name: flipstore
app.kubernetes.io/instance: {{ (index . 0).Release.Name | quote }}
app.kubernetes.io/component: {{ index . 1 }}
{{- end }}

{{/* The fields that all Flipstore containers share. Arguments: root context, the role's values. */}}
{{- define "flipstore.container" -}}
image: {{ required "image is required" ((index . 1).image | default (index . 0).Values.image) | quote }}
env:
  - name: POD_NAME
    valueFrom: { fieldRef: { fieldPath: metadata.name } }
  - name: POD_IP
    valueFrom: { fieldRef: { fieldPath: status.podIP } }
  - name: FLIPSTORE_JAVA_OPTIONS
    value: {{ (index . 1).javaOptions | quote }}
  - name: FLIPSTORE_MEMORY_REQUEST
    valueFrom: { resourceFieldRef: { resource: requests.memory } }
resources: {{- toYaml (index . 1).resources | nindent 2 }}
securityContext:
  runAsNonRoot: true
  allowPrivilegeEscalation: false
  capabilities: { drop: [ALL] }
volumeMounts:
  - { name: flipstore-config, mountPath: /etc/flipstore, readOnly: true }
  - { name: flipstore-data, mountPath: /var/lib/flipstore }
{{- end }}

{{/* The probes of a container with a port named http. */}}
{{- define "flipstore.probes" -}}
startupProbe:
  httpGet: { scheme: HTTPS, port: http, path: /health/live }
  periodSeconds: 2
  failureThreshold: 150
livenessProbe:
  httpGet: { scheme: HTTPS, port: http, path: /health/live }
  timeoutSeconds: 5
  failureThreshold: 6
readinessProbe:
  httpGet: { scheme: HTTPS, port: http, path: /health/ready }
  periodSeconds: 2
{{- end }}

{{/* The pod fields that coordinators and servers share. */}}
{{- define "flipstore.nodePod" -}}
serviceAccountName: {{ .Values.serviceAccountName | quote }}
enableServiceLinks: false
securityContext: { fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch }
volumes:
  - name: flipstore-config
    secret: { secretName: {{ .Values.nodeSecret | quote }}, defaultMode: 0440 }
{{- end }}

{{/* Argument: the role's values. */}}
{{- define "flipstore.volumeClaim" -}}
- metadata: { name: flipstore-data }
  spec:
    accessModes: [ReadWriteOnce]
    {{- with .storageClassName }}
    storageClassName: {{ . | quote }}
    {{- end }}
    resources: { requests: { storage: {{ .storage | quote }} } }
{{- end }}

{{/* A pod's scheduling constraints. Arguments: the role's values, and the zone or "" for any. */}}
{{- define "flipstore.scheduling" -}}
{{- $selector := dict }}
{{- with index . 1 }}{{ $_ := set $selector "topology.kubernetes.io/zone" (toString .) }}{{ end -}}
nodeSelector: {{ merge $selector ((index . 0).nodeSelector | default dict) | toJson }}
tolerations: {{ (index . 0).tolerations | default list | toJson }}
{{- end }}

{{- define "flipstore.domain" -}}
{{ .Release.Name }}.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}
