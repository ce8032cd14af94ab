# Required: the image built from ../Dockerfile. The image of a role, if set, overrides it.
image: ""
# Required: values of the node label topology.kubernetes.io/zone. Each is a Flipstore zone.
zones: []
# The Secret made from cluster/nodes/_wildcard.RELEASE.NAMESPACE.svc.CLUSTER_DOMAIN/.
nodeSecret: flipstore-node
clusterDomain: cluster.local
# A service account with access to the bucket, unless node.yaml holds the keys.
serviceAccountName: default

coordinator:
  image: ""
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}
  storageClassName: ""
  storage: 10Gi
  javaOptions: -Xmx2g
  resources:
    requests: { cpu: 1, memory: 3Gi }

server:
  image: ""
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}
  replicasPerZone: 2
  # Choose a class of local SSDs.
  storageClassName: ""
  storage: 100Gi
  javaOptions: -Xmx4g
  # Caches take what three quarters of the memory request leave beside the heap: here 2Gi.
  # A CPU limit would throttle lookups, so there is none.
  resources:
    requests: { cpu: 4, memory: 8Gi }

# If containers is not empty, each zone gets a Deployment of them with a gateway sidecar.
application:
  containers: []
  replicasPerZone: 1
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}

sidecar:
  image: ""
  # The Secret made from cluster/clients/NAME/.
  secret: flipstore-client
  javaOptions: -Xmx512m
  resources:
    requests: { cpu: 500m, memory: 1Gi }

# Makes the Prometheus Operator scrape the coordinators and servers.
serviceMonitor:
  enabled: false
  # A Secret with the keys ca.pem and prometheus.token.
  secret: flipstore-metrics
  interval: 15s
  # Labels that the serviceMonitorSelector of your Prometheus matches.
  labels: {}
