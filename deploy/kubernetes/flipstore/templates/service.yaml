# Gives each pod a stable name. Pods must reach each other before they are ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: flipstore
    app.kubernetes.io/instance: {{ .Release.Name | quote }}
