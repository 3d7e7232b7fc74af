# Brokers must find each other before any of them is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-brokers
  labels: {{- include "rangelog.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  {{- include "rangelog.serviceSpec" . | nindent 2 }}
---
# The bootstrap address of clients. A worker of an HTTP group must keep its broker.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "rangelog.labels" . | nindent 4 }}
spec:
  sessionAffinity: ClientIP
  {{- include "rangelog.serviceSpec" . | nindent 2 }}
