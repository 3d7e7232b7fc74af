apiVersion: v2
name: rangelog
description: A log broker whose key ranges split, merge and move unnoticed by clients.
version: 0.5.0
appVersion: 0.5.0
# From 1.35 on, a pod inherits its node's zone label, which becomes the broker's rack.
kubeVersion: ">=1.35.0-0"
