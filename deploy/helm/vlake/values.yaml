# Required: the image that you have built from deploy/Dockerfile.
image: ""
imagePullSecrets: []
# Required: s3://BUCKET/PREFIX or az://CONTAINER/PREFIX.
store: ""
# Required: a Secret whose key tokens.json is the --token-file.
tokenSecret: ""
# A Secret with the store's AWS_* or AZURE_* variables. With a workload identity, set serviceAccountName instead.
storeSecret: ""
serviceAccountName: ""
podLabels: {}
# A Secret of the type kubernetes.io/tls, with which the nodes serve HTTPS.
tlsSecret: ""
# Further variables of all nodes, such as VLAKE_SOURCE. Each flag of `vlake serve` has one.
env:
  VLAKE_LOG_FORMAT: json
# "[::]" in an IPv6 cluster.
listenHost: 0.0.0.0

# Nodes with the roles query and ingest. Each zone holds one copy of the index.
query:
  # Required: values of the label topology.kubernetes.io/zone, such as [us-east-1a, us-east-1b].
  zones: []
  replicasPerZone: 2
  # A node uses 80% of its memory limit.
  resources:
    requests: {cpu: "4", memory: 16Gi}
    limits: {memory: 16Gi}
  cache:
    sizeGiB: 100
    # Choose one with local SSDs. By default, the cluster's default class.
    storageClassName: ""
  nodeSelector: {}
  tolerations: []

# Nodes with the role index.
index:
  replicas: 2
  resources:
    requests: {cpu: "4", memory: 8Gi}
    limits: {memory: 8Gi}
  nodeSelector: {}
  tolerations: []
