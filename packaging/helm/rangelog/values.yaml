image:
  # Where you have pushed the image of bin/build-image.
  repository: rangelog
  # The default is the chart's appVersion.
  tag: ""
  pullSecrets: []

# Before you lower this, run "broker decommission" for the brokers with the highest IDs.
# If you raise it again, run "broker activate" for those IDs.
brokers: 3

# Lets several brokers run on one node, such as one per local disk. No stream then has two replicas
# on one node. It is off because a node's failure then takes more brokers, and because the brokers
# of release 0.4.0 ignore nodes: turn it on only once the upgrade is finalized
# (journal/stored-replica-sets.md).
shareNodes: false

# Set this to the ID that "cluster init" prints. The brokers then join no other cluster.
clusterId: ""

security:
  # A secret with the keys tls.crt, tls.key and ca.crt.
  tlsSecret: ""
  # A secret with the keys ID.crt and ID.key of each broker, so that you can revoke one alone.
  # tlsSecret then needs only ca.crt. A pod must be replaced to see a renewed certificate.
  podCertificatesSecret: ""
  # A secret with the key tokens.
  tokensSecret: ""
  # Runs without TLS and tokens, so that every pod can read and change everything. For trials only.
  # See journal/switches.md.
  insecure: false

# Further broker properties, such as delivery-threads: 3.
properties: {}
# Further environment variables, as in a container's env.
env: []

resources:
  requests:
    cpu: "4"
    memory: 16Gi
  limits:
    memory: 16Gi

# An empty storageClass selects the default one.
data:
  size: 500Gi
  storageClass: ""
# What a broker remembers about its data volume. Leave it out of snapshots and restores.
state:
  size: 1Gi
  storageClass: ""

clusterDomain: cluster.local
serviceAccountName: ""
podAnnotations: {}
nodeSelector: {}
tolerations: []
